# R500. Generations can fall after a restore and a maintenance, with a wrong clock or after hosts died

- **Status:** open
- **Rank:** 2
- **Test:** `SteppedFloors.AreOutdoneAfterARestoreThoughTheHostsHadDied`, `SteppedFloors.OutdoAWrongClockThatRanOnlyAfterAnOrderlyStop` in `tools/sim/open_bugs/stepped_floors_test.cc`; `test_generations_rise_though_no_machine_remembers_the_maintenance_that_was_undone` in `tests/test_restored_backups.py`; `test_generations_rise_past_maintenances_of_that_release_which_a_restore_undid` in `tests/test_released_disks.py`
- **Found by:** the work on K212
- **Known issue:** A new host can be granted lower generations if every disk is restored to before a maintenance that had a wall clock that was behind, or that left a disk out after hosts died, within 17 days of the one before. Hosts that ran meanwhile refuse to join: run `tenure maintain` on one of those. Generations can also fall if a maintenance leaves out the only disk that remembers a host whose wall clock was far ahead.

## How it showed

A new cluster was backed up, and had `maintain --without 2`. After a restore of every disk and a maintenance, a host with no state folder was granted a lower generation.

## Cause

Such a run steps past [K212](K212.md)'s line, for what the missing disk may hide. The restored disks and the date do not show that it ran.

## Fix

Hosts that remember the higher floor refuse to join, and name the remedy.

The steps of release 0.4.0 are now covered. The line lies 2<sup>51</sup> higher, which is 64 of them, and every maintenance goes up to it.

A wall clock that is behind leaves no guide at all, as in [H19](H19.md): the restored disks and the date are those of a first run.

The step for a disk that is left out can only be traded. That run must allow for a leap that it cannot see: with the step taken out, generations fell in `WallClocks.AreOutdoneByAMaintenanceHoweverFarAhead`. A run on the restored disks reads what a first run would.
If it steps above that, then so does a first run, and one with a disk left out can follow it. So the line would have to rise by a leap in each fence time, which uses up the generations in a week.
A shorter leap shortens the 17 days, and H19's 51 days in proportion.

So the step is now taken only where the disks leave room for such a leap. The host would have run on the missing disk and on one that has since been restored, with the third down.
A disk that is backed up or cut off while hosts run shows hosts that never left. If none does, as after the runbook's stop, the run stays on the line.

That mends the case that first showed, which took two faults and no wrong clock. Two stories show what is left:

- Hosts had died with no verdict before the maintenance that the restore undid.
- The backup and the outage both fell within orderly stops, a host with a wall clock far ahead then ran, and the one disk that shows it was left out. The step used to cover this, which takes four faults.

## Cost

The first maintenance of a cluster from 0.4.0 raises its generations by up to 2<sup>51</sup>. They keep 16 digits.
