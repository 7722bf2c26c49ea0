# A411. Beside a dead array, a verdict of 0.5.0's stops each lease that names no disk

- **Status:** fixed
- **Rank:** 4
- **Test:** `HiddenHolders.OfAnOlderReleaseAreNotDrainedForOnADiskThatTheyHadLost` in `tools/sim/stories/hidden_holders_test.cc`
- **Found by:** a tester of the fixes to K701 to K706, on real daemons

## How it showed

Under 0.5.0, C dies, and later so does a host. An upgraded host then refuses every new name that has no image disk, for good. It came with the fix of [K703](K703.md).

## Cause

A verdict of 0.5.0's cannot say that its judge saw every grant, and a doubt covered every disk.

## Fix

A dead host that joined under 0.5.0 is drained for only on the disks that its last pulse names, as that release had it. That leaves [A413](A413.md).

## Cost

Such a host is no safer than under 0.5.0, if a rollback hides that it regained a disk.
