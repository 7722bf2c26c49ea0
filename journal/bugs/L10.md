# L10. Requests on one host with different image disks starve, hang, and get each other's refusals

- **Status:** fixed
- **Rank:** 3
- **Test:** `DrainWaiters.AReaderThatWasPassedOverEndsAtItsDeadline`, `PatientDrainWaiters.OneWhoseDiskHasDrainedIsGrantedOnSlowDisksToo`, `DrainWaiters.OneThatDoesNotWaitIsNotRefusedForAnothersDisks`, `DrainWaiters.TheEndedHoldersOwnHostIsGrantedIfItNeedsNoUndrainedDisk`, `HolderOverStrays.EndsNoDutyByItsRelease`, `HolderOverStrays.EndsNoDutyByAnOffer` in `tools/sim/stories/drain_waiters_test.cc`
- **Found by:** the history does not say

## How it showed

With one array down and an unmapped last holder:

- a reader's call never returned;
- a mapped request was never granted on slow disks, beside an unmapped one;
- a mapped request was refused for a disk that it did not need;
- a mapped request on the ended holder's own host waited for the array.

## Cause

Requests that waited for different drains took turns of one second, which cut ballots short, and they all shared the last refusal.
A host with an ended holder ran no ballot for that lease at all.

## Fix

The timed turns are gone. A request whose bid has withdrawn for a drain is *parked* with that refusal, and watches the drain while
requests with other needs bid. It takes the turn back only between their attempts.

A writer on the ended holder's host waits only for the disks that it could meet those writes on. Its entry answers for the rest:
it carries their disks, and is abandoned again at the release. The tests failed without the fix. [L11](L11.md) has two cases that
still wait.

## Cost

None
