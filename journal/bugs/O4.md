# O4. A dead host's leases do not move when every peer races on full arrays

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_leases_move_in_a_minute_when_every_peer_races_on_full_arrays` in `tests/slow/test_crowded_arrays.py`
- **Found by:** the history does not say

## How it showed

200 simulated hosts fill narrow arrays with churn, one dies with 150 leases, and all the others ask for them. At `f5355df`, 132 had moved after 90 s. [P4](P4.md) is the same on real processes.

## Cause

Every racer hurried, so nobody gave way, and each read up to 600 records one at a time.

## Fix

Since `0541cdf` only the likely winners hurry: see [storms](../storms.md). All 150 move in 53.6 to 53.7 s on seeds 1 to 3. The case was seen to fail at `f5355df`.

## Cost

A lease that only an outranked waiter wants can move up to 6.4 s later at 800 hosts.
