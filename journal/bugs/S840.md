# S840. A large fleet takes 10 s to adapt to a slow array

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_large_fleet_adapts_to_a_slow_array` in `tests/slow/test_busy_fleets.py`
- **Found by:** runs of 2,000 real hosts, after [S540](S540.md)'s fix
- **Known issue:** At 1,000 acquires a second, requests wait up to 9 s in the first 10 s after an array slows, and up to 2.5 s as it heals.

## How it showed

The row `fleet-array-slows` wants a p99 of 50 ms from 3 s after the fault. [It comes after 10 s](../census.md).

## Cause

Leave to pass over the array takes about 1 s to get, and 3 s to ripen. The backlog then takes another second, in which pulses overtake their read-backs. Those hosts have new gaps, and wait 4 s for a census.

## Left to try

Have each pulse wait for its read-back, which gave 5 s.

Let leave over a slow array count at once: see [the options](../ripening.md#ending-the-wait).
