# T95. A stray host's drains are taken for a blind claimant's

- **Status:** fixed
- **Rank:** 2
- **Test:** `OutrankedClaimants.AreDrainedOnceTheirIdIsUsedAgain`, `OutrankedClaimants.AreDrainedOnceAnotherHostHasSettledTheDispute`, `OutrankedClaimants.BequeathTheirLeasesToTheNextHolderOfTheId` in `tools/sim/stories/outranked_claimants_test.cc`
- **Found by:** tests of H15's fix

## How it showed

In [H15](H15.md)'s story, Y dies with a write in B, which serves reads and holds writes. A returns, and Y's ID is used again. A host that joins then is granted Y's lease at once. On real processes Y's write landed 1.1 s later.

## Cause

Only the daemon that settled the dispute kept the duty to drain. Later readers went by the `drained` bits of the verdict on the stray host. If the stray's record outranked Y's, the successor also inherited the wrong filter.

## Fix

Each host that sees the claim end in a dispute, or behind another record, keeps the duty to drain. It names the record in the verdict only if it has itself checked each disk that the notice calls drained.
Its comparisons of the disks do not name it either: at first they did, and 5 of 12 seeds still failed.
A joiner that has not drained every disk since then leaves the epoch that it wins unused, and the verdict on that epoch clears the bits. It inherits both filters. [H32](H32.md) is the same with the verdict first.

## Cost

If some disk has not drained after a dispute, a joiner that wants that ID waits one more fence time, and each new daemon may settle the dispute again.
