# M7. A read that has waited long waits as long again before it passes over a hung disk

- **Status:** fixed
- **Rank:** 4
- **Test:** `ShortOfADisk.AReadThatHasWaitedLongSoonPassesOverAHungDisk` in `tools/sim/stories/short_of_a_disk_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A hung, and B and C restarted. A new name was granted 54 to 91 s later, and not after 46 s. The review's workload passes now.

## Cause

On each answer, a read put off asking one more disk by all the time since it began. That included its wait for a disk that it could trust.

## Fix

That delay is at most 250 ms.

## Cost

None.
