# R500. Generations can fall after a restore to before a maintenance that stepped ahead of the date

- **Status:** open
- **Rank:** 2
- **Test:** `test_generations_rise_though_no_machine_remembers_the_maintenance_that_was_undone` in `tests/test_restored_backups.py`; `test_generations_rise_past_maintenances_of_that_release_which_a_restore_undid` in `tests/test_released_disks.py`
- **Found by:** the work on K212
- **Known issue:** If every disk is restored to before a maintenance that had a wall clock that was behind, or that left a disk out within 17 days of the format or the maintenance before, a new host can be granted lower generations. Hosts that ran meanwhile refuse to join: run `tenure maintain` on one of those.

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

## Cost

The first maintenance of a cluster from 0.4.0 raises its generations by up to 2<sup>51</sup>. They keep 16 digits.
