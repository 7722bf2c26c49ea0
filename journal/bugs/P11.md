# P11. A failover is up to 4 s late if the verdict's giver cannot reach the image's array

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_failover_is_on_time_when_each_host_lacks_one_array` in `tests/test_late_failovers.py`
- **Found by:** the promise check, and again by a tester of the core
- **Known issue:** When the waiter and some other hosts are cut off from the array of a dead host's images, its leases can take 51 s to move, and not 47 s. Let standbys wait for a minute.

## How it showed

Each of six real hosts was cut from one array, and all arrays were prompt. A dead host's leases moved after 50.5 s, and the manual promises 47 s.
In the simulator, 10 of 20 seeds took 48.5 to 48.9 s. All 20 are within 47 s now.

## Cause

The host that gives the verdict checks the drain. If it lacked the array, a waiter began its own check only when that one was overdue.

## Fix

That of [M1](M1.md), which helps only if the waiter reaches the array. If it does not, the grant still waits for a third host's overdue check: real hosts took 50 to 51 s in 5 of 6 runs.

## Cost

As for M1.
