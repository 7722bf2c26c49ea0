# R520. Machines that have not run since a backup of minutes ago take its guests for lost

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_even_if_no_machine_has_run_since_the_backup` in `tests/test_restored_backups.py`; `RestoredBackups.KeepTheirGuestsOnlyOnTheOperatorsWord` in `tools/sim/stories/restored_backups_test.cc`
- **Found by:** the work on T647

## How it showed

It is the rest of [T647](T647.md). A maintenance with an empty state folder keeps the backup's guest, and a new host can join.

## Cause

Such machines read exactly what they would after a power loss at the time of the backup. The guests must come back from that.

## Fix

A maintenance that finds a lost guest is refused in two cases, until it gets `--forget-lost` or `--keep-lost`:

- No host has used the disks for over 10 minutes. Each pulse has its wall time for that. The generation clock alone gives no such age, as a cold start puts it ahead of the date by a 64th of the revision's age.
- The disks end with no leave, as any backup of running hosts does, and this machine's note does not show that it ran until then. If it did, the note tells a backup from a power loss. A pulse says whether its host keeps such a note, as each does under the package.

The word is not always demanded, since release 0.4.0 documents that a plain maintenance just after a stop keeps the list. What that left was [R560](R560.md), whose fix replaced both rules.

## Cost

Four spare bytes and a bit of the pulse. If a guest is lost, a maintenance needs `--keep-lost` after a longer stop, or after a power loss unless it runs on one of the hosts.
