# K758. `maintain --add-disks` is refused for good after a live change

- **Status:** fixed
- **Rank:** 3
- **Test:** `AfterAChange.AMaintenanceCanAddDisksInAnyFreePlaces`, `AfterAChange.AMaintenanceThatAddsDisksCanBeKilledAfterAnyLabel` in `tools/sim/stories/after_changes_test.cc`; `test_a_maintenance_fills_the_first_places_with_the_others_sector_size` in `tests/test_resize.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

After `disk add` from one disk to three, a maintenance with five said that the cluster had no disk 3 any more.

## Cause

Adding disks in a maintenance knew only the count in the header, and not the step.

## Fix

It goes by `Label::seats`, and recounts with a step if the cluster has one. New disks may fill gaps, and their addresses are published, as a host with the old list can then join.
