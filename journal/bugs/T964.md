# T964. Reverts fail while the released daemon still runs under the new programs

- **Status:** fixed
- **Rank:** 3
- **Test:** `Levels.AndThisReleaseFromJoiningOneThatRuns` in `tools/sim/stories/levels_test.cc`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

After an upgrade with no reload, every revert, and every deletion of a snapshot of a guest that was shut off, failed with "the action is unknown".

## Cause

The fix of [R423](R423.md) asks the daemon for a reservation, which that of `462efb08` refuses.

## Fix

The guard goes on after that one refusal. It still checks that it can take what the call will write.

That code has gone since, as a daemon of 0.4.0 is no longer upgraded in place: see [R448](R448.md).

## Cost

Until it is reloaded, such a daemon keeps no lease between the two QEMUs, as in its own release.
