# H2. A read from the settled disks waits for ever for one hung disk

- **Status:** fixed
- **Rank:** 1
- **Test:** `SettledReads.ADeadHostsLeaseMovesWhileOneDiskHangs`, `SettledReads.AHostGetsItsIdBackWhileOneDiskHangs` in `tools/sim/stories/settled_reads_test.cc`
- **Found by:** the history does not say

## How it showed

A holder died, C restarted, and A hung. The lease did not move in an hour. Both tests failed before the fix.

## Cause

Such a read asked only the disks that were settled when it began, and A was one of a bare majority of those.

## Fix

Verdicts read every disk. The other reads of this kind are hints, and now only prefer the settled disks: they go on to any other if one is
late.

## Cost

None.
