# A200. A reload with "-" for a dead disk passes its vetting, and kills the daemon

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_reload_with_a_list_that_no_daemon_starts_with_is_refused` in `tests/test_reload_lists.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

After `disk gone 2`, the operator wrote `"-"` in that place, and reloaded. The new daemon exited with its watchdog armed, as a cluster cannot have two disks.

## Cause

The vetting opened the list by the looser rules for disks that have moved, and the daemon by the strict ones.

## Fix

Both call `DiskList::open_own`.
