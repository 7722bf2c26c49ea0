# T786. The doctor finds nothing when a host refuses restored disks

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_host_that_was_refused_for_its_list_joins_no_restored_disk` in `tests/test_restored_backups.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

`tenured` exited as the disks had forgotten a maintenance. The doctor's findings were as before.

## Cause

It never read the host's notes.

## Fix

It makes the daemon's own check.

## Cost

None.
