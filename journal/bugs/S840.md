# S840. A large fleet takes 5 s to adapt to a slow array

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_large_fleet_adapts_to_a_slow_array` in `tests/slow/test_busy_fleets.py`
- **Found by:** runs of 2,000 real hosts, after [S540](S540.md)'s fix
- **Known issue:** At 1,000 acquires a second, requests wait up to 6 s in the first 5 s after an array slows or stalls, and up to 2 s as it heals.

## How it showed

The row `fleet-array-slows` wants a p99 of 50 ms from 3 s after the fault. [It comes after 5 s](../census.md).

## Cause

Leave to pass over the array takes about 1 s to get, and 3 s to ripen. The backlog then takes another second.

## Left to try

Let leave over a slow array count at once: see [the options](../ripening.md#ending-the-wait).
