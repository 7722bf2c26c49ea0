# A206. After a repair of the old disk, `disk add` no longer ends a replacement

- **Status:** fixed
- **Rank:** 3
- **Test:** `Plan.IsNotTakenToBeDoneOnceTheOldDiskIsRepaired` in `tools/sim/stories/replacement_plans_test.cc`
- **Found by:** a tester of the fixes to changes of disks, on real processes

## How it showed

A plan was stranded, and the old disk was repaired. Status said that it had been replaced, and `disk add` did not stop the hosts from retiring it under a guest.

## Cause

[K714](K714.md)'s fix took any later copy number for the plan's own.

## Fix

The place must also have the plan's address, which a replacement publishes first.
