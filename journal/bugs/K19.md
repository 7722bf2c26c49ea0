# K19. On arrays that churn overloads, a failover takes over 90 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_leases_move_in_about_a_minute_on_arrays_that_churn_overloads` in `tests/slow/test_busy_fleets.py`
- **Found by:** the history does not say

## How it showed

120 hosts make 150 acquires a second on arrays with 750 IOPS and 2.5 MiB/s, which is above the manual's floor. One dies with 150 leases. In the simulator 5 had not moved after 99 s, and real processes took over 90 s too.

With 800 busy hosts, so does a failover whose image is on an array that takes about a second and has 600 IOPS. That case has no test.

## Cause

Not isolated. It took 54 s before the changes for [K22](K22.md), with a fence time of 36 s.

## Fix

With [those changes](../storms.md#many-deaths-at-once) it takes 48 s in the simulator. The second case took 50 s in one run.
