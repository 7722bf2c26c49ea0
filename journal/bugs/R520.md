# R520. Machines that have not run since a backup of minutes ago take its guests for lost

- **Status:** open
- **Rank:** 2
- **Test:** `test_even_if_no_machine_has_run_since_the_backup` in `tests/test_restored_backups.py`; `RestoredGuests.AreNotKeptIfTheirHostLackedTheLastDiskOnlyAtTheEnd` in `tools/sim/open_bugs/restored_guests_test.cc`; `RestoredBackups.KeepTheirGuestsOnlyOnTheOperatorsWord` in `tools/sim/stories/restored_backups_test.cc`
- **Found by:** the work on T647
- **Known issue:** After every disk is restored from a backup that is under 11 minutes old, or of hosts of 0.4.0, `tenure-ha` starts its guests as they were then, if neither its host nor the maintenance's has run since. It can also do so after most are restored, if a host lacked the others for the cluster's last 10 s. Give that maintenance `--forget-lost`.

## How it showed

It is the rest of [T647](T647.md). A maintenance with an empty state folder keeps the backup's guest, and a new host can join.

## Cause

Such machines read exactly what they would after a power loss at the time of the backup. The guests must come back from that.

## Fix

In part. Each pulse now has its wall time. If no host has used the disks for over 10 minutes, a maintenance that finds a lost guest is refused until it gets `--forget-lost` or `--keep-lost`. That needs no notes.

The generation clock alone gives no such age, as a cold start puts it ahead of the date by a 64th of the revision's age.

A younger backup still reads like a power loss, and so does the rest of [T783](T783.md). The open tests show those. The word is not demanded then: release 0.4.0 documents that a plain maintenance just after a stop keeps the list, and scripts that rely on that would fail with the cluster stopped.
The brief does not force that. Left to try: always demand the word, at that cost.

## Cost

Four spare bytes of the pulse. After a longer stop, a maintenance needs `--keep-lost` if a guest is lost.
