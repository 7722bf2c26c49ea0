# S540. With the cache, a busy fleet does not adapt to a slow or stalled array

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_large_fleet_adapts_to_a_slow_array` in `tests/slow/test_busy_fleets.py`
- **Found by:** runs of 2,000 real hosts, after [R524](R524.md)'s fix
- **Known issue:** In a cluster of over 960 hosts at 1,000 acquires a second, one slow or stalled array can make requests wait up to 25 s for as long as it lasts. Lower the rate until it is well.

## How it showed

2,000 hosts made 1,000 acquires a second, on one machine of 32 cores. Each cell is one run, and says when the p99 was usual again. No host was reset, and every request was granted.

| Code | An array slows for 15 s | It stalls for 18 s |
| --- | --- | --- |
| Before claims ripened | 5 s | 4 s |
| With ripening | Only 7 s after it healed | 14 s |
| New claims wait for leave too. That machine lost 2 to 6 cores to its neighbours. | Not by 10 s after it healed | 8 s after it served again |

## Cause

It is inferred from the arrays' traffic, and was not traced. Leave to pass over an array now takes 3 s more, so about 5,000 claims pile up where 2,500 did.
A claim's note follows its search, which waits for the sick array. So the healthy arrays' notes go stale too, and each search reads many groups' pages: 700 MiB a second, against 95 in a calm.
The lab's processors are then nearly full, which a real fleet's would not be.

The test plays that row in the simulator, and has not been run. It must fail, since leave cannot be ripe within its 3 s.

## Left to try

- Send each disk's note as soon as that disk has answered.
- Let the backlog in by turns once there is leave.
- Let leave over a slow array count at once: see [the options](../ripening.md#ending-the-wait).
