# Y4. A failover took 66 s with one array slow and another down

- **Status:** open
- **Rank:** 4
- **Test:** `test_leases_move_in_a_minute_when_one_array_is_slow_and_another_goes` in `tests/slow/test_busy_fleets.py`
- **Found by:** the `slow-then-away` row in the simulator
- **Known issue:** At 800 hosts, a failover can take 66 s if the image's array takes half a second for each request and another array goes down.

**This may be a regression.**

## How it showed

These are single runs under `fifo`, before and after incarnations, pages and [the changes for many deaths](../storms.md#many-deaths-at-once).

| Row | Before | After |
| --- | --: | --: |
| `slow-then-away` | 48.0 s | 65.6 s |
| `slow-writes` | 48.9 s | 51.8 s |
| `flapping` | 44.0 s | 46.2 s |
| `slow-restarts` | 48.0 s | 49.8 s |
| `narrow` | 37.9 s | 39.6 s |
| `two-slow` | 45.7 s | 47.3 s |
| `one-away` | 43.0 s | 39.5 s |

## Cause

Not traced.
