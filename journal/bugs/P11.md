# P11. A failover is up to 4 s late if the verdict's giver cannot reach the image's array

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_failover_is_on_time_when_each_host_lacks_one_array` in `tests/test_late_failovers.py`
- **Known issue:** When some hosts are cut off from the array of a dead host's images, its leases can take 51 s to move, and not 47 s. Let standbys wait for a minute.

## How it showed

Each of six real hosts is cut from one array, and all arrays are prompt. At `1df6dfe` a dead host's leases moved after 50.5 s, and at `f5355df` after 49.6 s. The manual promises 47 s.
In the simulator, 10 of 20 seeds take 48.5 to 48.9 s, and the rest 46.2 s.

## Cause

By reading: the host that gives the verdict is the one that checks the drain. If it lacks the array, a waiter starts its own check only after a grace (`Vigil::stand_in_for_the_lookouts`). [M1](M1.md) is the same on a slow array.

## Attempts

None.

## Cost

None so far.
