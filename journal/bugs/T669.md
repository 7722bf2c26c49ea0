# T669. One disk that is restored to a history that was given up stops all grants

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredBackups.OutrankADiskThatReturnsWithTheHistoryThatWasGivenUp` in `tools/sim/stories/restored_backups_test.cc`
- **Found by:** a tester of K212's fix, who wrote none of the code

## How it showed

Every disk was restored and maintained. Later disk 2 alone was restored to a snapshot from before that, with a higher revision. No lease was granted, and the maintenance that hosts advised erased a lost guest.

## Cause

As in [T642](T642.md).

## Fix

That bug's fix.

## Cost

None.
