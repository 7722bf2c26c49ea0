# R520. Machines that have not run since a backup take its guests for lost

- **Status:** open
- **Rank:** 2
- **Test:** `test_even_if_no_machine_has_run_since_the_backup` in `tests/test_restored_backups.py`
- **Found by:** the work on T647
- **Known issue:** After every disk is restored, `tenure-ha` starts the backup's guests as they were then, if neither its host nor the maintenance's has run since the backup. It can also do so after most are restored, if a host lacked the others for the cluster's last 10 s. Give that maintenance `--forget-lost`.

## How it showed

It is the rest of [T647](T647.md). A maintenance with an empty state folder keeps the backup's guest, and a new host can join.

## Cause

Such machines read exactly what they would after a power loss at the time of the backup. The guests must come back from that.

## Fix

Only the operator knows which it was. Every maintenance that finds a lost guest could demand a word on that. It was not built: release 0.4.0 documents that a plain maintenance keeps them, and scripts that rely on that would fail with the cluster stopped.

## Cost

None.
