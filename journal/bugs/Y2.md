# Y2. After every disk is restored, a lone survivor gives no verdict and no lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `RestoredDisks.LetALoneSurvivorJudgeTheRest` in `tools/sim/stories/restored_together_test.cc`
- **Found by:** a seed

## How it showed

All three disks were restored, and three of four hosts expired just as they came back. The disks stayed stale for good.

## Cause

The disks lacked each peer's last pulse, so all three became witnesses that they are not shared. Only the first witness is examined, and it never renewed. The others did, but still counted.
So the survivor took itself for the smaller side of a split, which gives no verdict.

## Fix

Any witness is dropped once the disk has what its pulse claims.
