# H59. A judge that hears two of a host's disks asks no witness

- **Status:** open
- **Rank:** 2
- **Test:** `OutvotedWitness.IsBelievedIfTheHolderLosesTwoDisksAtOnce` in `tools/sim/open_bugs/mute_witnesses_test.cc`
- **Found by:** a tester of the core
- **Known issue:** A lease can be granted twice if its holder loses one path within a renewal of when a second disk begins to hide its renewals, and the host that judges it lacks the third. Mend lost paths promptly, and map no snapshot of Tenure's LUNs.

## How it showed

In [H21](H21.md)'s story on real processes, the holder lost C just as it was shown the snapshot of A. The rival took the lease, though the third host saw the holder renew on B.

## Cause

The last pulse that the rival can read names all three disks. It has heard two of them, so it is no lone witness.

## Attempts

Every judge was made to wait for the word of any peer that has a disk of the host's which the judge has not heard. That closed the story, and was dropped, as 8 others failed.
A dead host is still named for up to a renewal interval after its verdict is due, so one slow or paused array then made failovers miss [promise F1](../../docs/promises.md).

Left to try: a second, shorter-lived word for each host would need no such wait. A pulse has no room for it, and lookouts would have to read every disk of a host sooner than after half a fence time.

## Cost

None.
