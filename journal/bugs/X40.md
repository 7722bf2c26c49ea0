# X40. With the cache, a failover is later while one array is down and another is narrow

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_leases_move_on_time_when_one_array_is_away_and_another_is_narrow` in `tests/slow/test_busy_fleets.py`
- **Found by:** the `one-away` row in the simulator

## How it showed

These are single runs at 800 hosts, under `fifo`.

| Figure | Target | Before the cache | With it | Now |
| --- | --: | --: | --: | --: |
| Failover | 42.9 s | 40.8 s | 47.1 s | 41.3 s |
| p99 afterwards | 0.1 s | 0.02 s | 8.9 s | 0.02 s |

## Cause

The cache needs more requests than the table. And hosts that had missed the verdict announced the takeover again as the arrays healed.

## Fix

[Clusters of up to 960 hosts have no cache](../where-the-cache-begins.md), and a drain that only quick disks owe announces nothing. Larger clusters are left with [X11](X11.md).
