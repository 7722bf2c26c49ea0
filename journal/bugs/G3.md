# G3. A status says `healthy` while its own check of the sectors is failing

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_first_status_shows_an_unreadable_sector_on_a_slow_disk` in `tests/test_disk_health.py`
- **Found by:** the history does not say

## How it showed

On a disk that took 15 ms, the first status after a sector became unreadable said `healthy`. The reproducer failed
without the fix.

## Cause

The disks' states were taken before the check, and a check that had not ended within a second was passed over in
silence.

## Fix

A disk that was `ok` gets the state that it has after the wait. If its check has not ended, its detail says so.

## Cost

None.
