# K19. On arrays that churn overloads, a failover takes over 90 s

- **Status:** open
- **Rank:** 4
- **Test:** `test_leases_move_in_about_a_minute_on_arrays_that_churn_overloads` in `tests/slow/test_busy_fleets.py`
- **Known issue:** On arrays that other acquires overload, a failover can take over 90 s. Give the arrays room for your peak rate of acquires.

## How it showed

120 hosts make 150 acquires a second on arrays with 750 IOPS and 2.5 MiB/s, which is above the manual's floor. One dies with 150 leases. In the simulator 5 had not moved after 99 s, and real processes took over 90 s too.

With 800 busy hosts, so does a failover whose image is on an array that takes about a second and has 600 IOPS. That case has no test.

## Cause

Not traced. [P4](P4.md) fixed a milder case.
