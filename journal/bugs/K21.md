# K21. Acquires are many times slower when every host has hundreds of leases

- **Status:** open
- **Rank:** 4
- **Test:** `test_an_acquire_is_as_quick_among_dense_hosts` in `tests/slow/test_busy_fleets.py`
- **Known issue:** If every host has 500 leases or more, an acquire takes tens of milliseconds, or seconds with one far array. With thousands each, short timers and busy processors, hosts can be reset. Keep most hosts to a few hundred leases.

## How it showed

With 1,000 leases on each of 200 real hosts, 100 acquires a second took 94 ms each. The test's 100 simulated hosts take 6.2 ms, against 1.3 ms at 75 leases each.

Two cases have no test. With 500 each and one far array, acquires took seconds, and one call was unanswered 15 s after its wait had ended. With short timers and too few cores, 100 hosts with 4,000 each had three resets and no fault.

## Cause

[A full filter](../full-filters.md) matches most names, so a ballot reads many hosts' areas. The late answer and the resets are not traced.
