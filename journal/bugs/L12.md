# L12. A take-back of an offer that is long gone waits for a lost array

- **Status:** fixed
- **Rank:** 3
- **Test:** `DrainWaiters.APresenterOnTheEndedHoldersOwnHostHearsThatItIsTooLate` in `tools/sim/stories/drain_waiters_test.cc`
- **Found by:** the seeds

## How it showed

In one seed, a host's offer was taken. A later holder on that host crashed, and the image's array was lost. The take-back of the
old offer then never returned, where it should be told that the lease has moved on.

## Cause

A request that must wait for its own host's ended holder runs no ballot, and only a ballot or a living holder made a presenter outdated.

## Fix

A presenter is outdated at once if that ended holder had its generation or a later one. The story failed without the fix.

## Cost

None
