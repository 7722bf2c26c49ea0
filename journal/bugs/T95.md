# T95. A stray host's drains are taken for a blind claimant's

- **Status:** open
- **Rank:** 2
- **Test:** `OutrankedClaimants.AreDrainedOnceTheirIdIsUsedAgain`, `OutrankedClaimants.AreDrainedOnceAnotherHostHasSettledTheDispute`, `OutrankedClaimants.BequeathTheirLeasesToTheNextHolderOfTheId` in `tools/sim/open_bugs/outranked_claimants_test.cc`
- **Found by:** a tester of H15's fix
- **Known issue:** If one array is restored while a second is down, a host joins then, and the second returns, that host's queued write can land after its lease has moved. Restore an array only while the others answer.

## How it showed

In [H15](H15.md)'s story, Y dies with a write in B, which serves reads and holds writes. A returns, and Y's ID is used again. A host that joins then is granted Y's lease at once. On real processes Y's write landed 1.1 s later.

## Cause

Only the daemon that settled the dispute kept the duty to drain. Later readers went by the `drained` bits of the verdict on the stray host. If the stray's record outranked Y's, the successor also inherited the wrong filter.
