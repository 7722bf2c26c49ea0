# A307. `tenure park` stops a guest that does not fit once its host has rebooted

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_one_that_would_not_fit_after_a_reboot_is_left_running` in `tests/test_parking.py`
- **Found by:** a tester of the fix of [K771](K771.md)

## How it showed

A host was 95% full, and the others had no room. `park --all` succeeded. After the host had joined again, one guest stayed down.

## Cause

A parked guest keeps its room only while its host holds its lease. After a join, the limit and the labels hold again.

## Fix

`park` works out that start: this host takes the parked guests by priority and size, within its limit, and the rest are packed on the others. One that is left over runs on.

## Cost

Such a guest must be stopped by hand, even if it was only to be unparked again.
