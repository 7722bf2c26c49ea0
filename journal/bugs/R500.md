# R500. Generations can fall after a restore to before a maintenance that stepped ahead of the date

- **Status:** open
- **Rank:** 2
- **Test:** `test_generations_rise_though_no_machine_remembers_the_maintenance_that_was_undone` in `tests/test_restored_backups.py`
- **Found by:** the work on K212
- **Known issue:** If every disk is restored to before a maintenance of release 0.4.0, or one that had a wall clock that was behind, or that left a disk out within 17 days of the format or the maintenance before, a new host can be granted lower generations. Hosts that ran meanwhile refuse to join: run `tenure maintain` on one of those.

## How it showed

A new cluster was backed up, and had `maintain --without 2`. After a restore of every disk and a maintenance, a host with no state folder was granted a lower generation.

## Cause

Such a run steps past [K212](K212.md)'s line, for what the missing disk may hide. The restored disks and the date do not show that it ran.

## Fix

Hosts that remember the higher floor refuse to join, and name the remedy. Dropping the step would close this, but lets generations fall in `WallClocks.AreOutdoneByAMaintenanceHoweverFarAhead`. Taking it in every run is K212 again. Left to try: a shorter leap to a wrong wall clock, which shortens the 17 days.

## Cost

None.
