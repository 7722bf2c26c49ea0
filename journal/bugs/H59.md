# H59. A judge that hears two of a host's disks asks no witness

- **Status:** fixed
- **Rank:** 2
- **Test:** `OutvotedWitness.IsBelievedIfTheHolderLosesTwoDisksAtOnce`, `OutvotedWitness.IsBelievedIfTheHolderFindsADiskOnlyAfterItLostTheOthers` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** tests of the core

## How it showed

In [H21](H21.md)'s story on real processes, the holder lost C just as it was shown the snapshot of A. The rival took the lease, though the third host saw the holder renew on B.

## Cause

The last pulse that the rival can read names all three disks. It has heard two of them, so it is no lone witness.

## Fix

A judge waits for the word of any running peer that has a disk which the judge has not heard, whatever the host's last pulse names. That pulse is no guide, as the host may have found another disk since.
With renewals 10 s apart this had been tried and dropped: a dead host is named for up to a renewal interval after its verdict is due, and 8 stories missed [promise F1](../../docs/promises.md).

If no running peer hears the honest disk, the judge reads what it would if the host had died. That is [G6b](G6b.md).

## Cost

If a judge misses a disk that a peer uses, its verdict can be 4 s later on slow disks. For `--renew 10`, see [P23](P23.md).
With the profiles on quick disks it is on time: see [Q4](Q4.md).

A second reader, a language model, checked the rule and ran its stories. It found Q4, and no other gap.
