# D20. No notice of a loss while NTP slews the clock

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_notice_of_a_loss_comes_in_time_while_ntp_slews_the_clock` in `tests/test_slewed_clock.py`
- **Found by:** the history does not say

## How it showed

With the system clock slewed 8% slow, the command of `tenure run --notice 2` was killed with no SIGTERM before.

## Cause

The client counted on `CLOCK_BOOTTIME`, which NTP slews, and the daemon on `CLOCK_MONOTONIC_RAW`.

## Fix

The client times everything by the raw clock plus the time spent suspended. The kernel times sleeps by the slewed clock,
so each is an eighth short, and the rest is slept after.

## Cost

None.
