# K713. `disk replace` misses a guest that starts while the new disk is written

- **Status:** fixed
- **Rank:** 2
- **Test:** `Plan.TakesNoNewLeaseOnTheOldArray`, `Plan.EndsForAnUnmappedLeaseThatCameAsTheNewDiskWasWritten` in `tools/sim/stories/replacement_plans_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

With no `--vacated`, a guest was granted the old array during the fill, and the command exited with 0. The guest's takeover then drained the new array, and old writes landed after the grant.

## Cause

It looked for images before the fill, and nothing refused one afterwards.

## Fix

The steps that vote the old disk out close it to new leases, and every host has adopted them before the look. A replacement or a repair looks again just before it retires the old disk, which finds unmapped leases, and those of hosts of 0.5.0.

It costs a second read of the areas, and a lease that names the disk is refused until the new one votes. With `--vacated` neither happens: guests on the new array have that same number, and must be able to fail over.

A lease that is granted after the last look, and is not refused, is like one that comes just after the command. Nothing can tell that its image is on the old array.
