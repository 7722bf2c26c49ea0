# K21. Acquires are many times slower when every host has hundreds of leases

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_acquire_is_as_quick_among_dense_hosts` in `tests/slow/test_busy_fleets.py`
- **Found by:** the history does not say

## How it showed

With 1,000 leases on each of 200 real hosts, 100 acquires a second took 94 ms each. The test's 100 simulated hosts took 6.2 ms, against 1.3 ms at 75 leases each.

With 500 each and one far array, acquires took seconds. With short timers and too few cores, 100 hosts with 4,000 each had three resets and no fault.

## Cause

[A full filter](../full-filters.md) matches most names, so a ballot read many hosts' areas. It searched each from end to end for each name of a batch, in one turn of the event loop.

## Fix

[Pages](../pages.md) rule those hosts out. An area is searched by halves, and a large batch lets pulses go between its names.
