# X40. With the cache, a failover is later while one array is down and another is narrow

- **Status:** open
- **Rank:** 4
- **Test:** `test_leases_move_on_time_when_one_array_is_away_and_another_is_narrow` in `tests/slow/test_busy_fleets.py`
- **Found by:** the `one-away` row in the simulator
- **Known issue:** At 800 hosts, while one array is down and another is narrow and keeps failing, a failover can take 47 s. Acquires can take 9 s just after that ends.

**This is a regression.**

## How it showed

These are single runs under `fifo`, before the cache and at `e69769d2`.

| Figure | Target | Before | After |
| --- | --: | --: | --: |
| `one-away`, failover | 42.9 s | 40.8 s | 47.1 s |
| `one-away`, p99 afterwards | 0.1 s | 0.02 s | 8.9 s |
| `two-slow`, failover | 56 s | 48.0 s | 55.5 s |

## Cause

Not traced. The trouble begins while hosts are still taking up their pages, and they keep to the cache until a disk has been slow for 30 s.
Reading the table whenever a takeover is announced, as hosts now do, changed nothing in `one-away` at 260 hosts, which took 55.9 s either way.
