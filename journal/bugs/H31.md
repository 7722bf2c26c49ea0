# H31. After a dispute, a claim that awaits a drain spins for ever

- **Status:** fixed
- **Rank:** 3
- **Test:** `RepeatedEpochs.LeaveADrainThatIsAwaitedWithoutSpinning` in `tools/sim/stories/repeated_epochs_test.cc`
- **Found by:** the seeds

## How it showed

Seed 7300486 never ended: no time passed. A daemon would have stopped renewing. The story hangs in the same way without the fix.

## Cause

[H15](H15.md)'s fix added a second source of drains for hosts that no record shows. The ballot asked both, and the wait for news only the first,
so it found at once that nothing was left to wait for.

## Fix

Both ask the roster, in one place. The seed's schedule had shifted by then, so it could not be rerun.

## Cost

None.
