# T1160. A failed job whose lease is named for a running guest's UUID never ends

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_libvirtd_is_asked_only_after_a_failure_that_may_have_left_a_start` in `tests/test_started_guests.py`
- **Found by:** a second tester of the fixes, who wrote none of the code

## How it showed

As [T1140](T1140.md) did.

## Cause

It is the same bug.

## Fix

T1140's.

## Cost

None.
