# U5. One shrunk LUN keeps every host from joining or reloading

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_host_can_still_join_and_reload` in `tests/test_shrunk_lun.py`
- **Found by:** the history does not say

## How it showed

With one of three LUNs smaller than its format, a starting daemon exited and a reload was refused. The reproducers
failed without the fix.

## Cause

`check_labels` took our own disk, in its own place, for a wrong list.

## Fix

A disk that is only too small counts with the blank and the outdated, of which a minority is let through. Once the LUN
has been grown, hosts use it again.

## Cost

None.
