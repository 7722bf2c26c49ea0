# A615. After a restart of `lvmlockd`, an older report keeps deactivated volumes locked

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_older_report_keeps_no_volume_locked` in `tests/test_lvm_changes.py`
- **Found by:** a tester of 0.5.0, in two guests with the stock lvmlockd

## How it showed

`lvs` waited for a pager while `lvmlockd` was restarted. A volume that was then deactivated stayed locked until the pager was closed.

## Cause

Every LVM process that was older than `lvmlockd` kept every lock that it might have been given.

## Fix

Reports do not count. Any other command still does until it ends, since nothing shows which locks the last `lvmlockd` gave it.
