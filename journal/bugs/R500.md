# R500. Generations can fall after a restore and a maintenance, with a wrong clock or after hosts died

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredBackups.LetNoneFallThoughTheyUndoAMaintenanceThatCouldNotSeeAll`, `RestoredBackups.GetNoMaintenanceFromAClockThatIsBehindWhileADiskIsLeftOut`, `RestoredBackups.LetNoneFallThoughTheWallClockIsUnset` in `tools/sim/stories/restored_backups_test.cc`; `test_generations_rise_though_no_machine_remembers_the_maintenance_that_was_undone` in `tests/test_restored_backups.py`; `test_generations_rise_past_maintenances_of_that_release_which_a_restore_undid` in `tests/test_released_disks.py`
- **Found by:** the work on K212

## How it showed

A new cluster was backed up, and had `maintain --without 2`. After a restore of every disk and a maintenance, a host with no state folder was granted a lower generation.

## Cause

Such a run steps past [K212](K212.md)'s line, for what the missing disk may hide. The restored disks and the date do not show that it ran.

## Fix

The floor is the line, or one above the highest generation read. A run whose clock is behind the disks is refused if they may hide a record, or if its date is unset.

| Option | Outcome |
| --- | --- |
| Step by 2<sup>42</sup> for a disk that is left out, as 0.4.1 did after hosts had died | It covers a host with a wrong clock that only that disk remembers. But with right clocks, a later restore of an older backup lowers generations for 17 days. |
| Raise the line by a leap in each fence time | It uses up the generations in a week. |
| Refuse every run whose clock is behind | One host that starts the cluster with its clock an hour ahead would cause refusals for up to 64 hours, with nothing hidden. |
| Refuse with no way on | After such a host, a right clock could mend no bad record for up to 51 days. So `--date-is-right` lets the run leap. |
| **No step, and refuse only in doubt** | Generations can fall only if some machine's clock is wrong. |

What remains is [H19](H19.md). Hosts that remember a higher floor still refuse a lower one, and the line lies above the steps of release 0.4.0.

## Cost

Two cases that the steps covered are now H19's. Each needs a wrong wall clock and a restore:

- A maintenance leaves out the only disk that remembers a host whose clock was far ahead, within 17 days of the last one.
- Every disk is listed, most are from a backup with no sign of that, and the maintenance's clock is behind.
