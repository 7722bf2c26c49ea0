# P11. A failover is up to 4 s late if the verdict's giver cannot reach the image's array

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_failover_is_on_time_when_each_host_lacks_one_array` in `tests/test_late_failovers.py`
- **Found by:** the promise check

## How it showed

Each of six real hosts was cut from one array, and all arrays were prompt. A dead host's leases moved after 50.5 s, and the manual promises 47 s.
In the simulator, 10 of 20 seeds took 48.5 to 48.9 s. All 20 are within 47 s now.

## Cause

The host that gives the verdict checks the drain. If it lacked the array, a waiter began its own check only when that one was overdue.

## Fix

That of [M1](M1.md).

## Cost

As for M1.
