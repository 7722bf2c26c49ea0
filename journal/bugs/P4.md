# P4. Under overload, real hosts take over 100 s to move a dead host's leases

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_leases_move_when_every_peer_races_and_churn_fills_the_arrays` in `tests/slow/test_real_overload.py`
- **Found by:** the history does not say

## How it showed

300 real hosts fill their arrays with churn, one dies with 150 leases, and every peer waits for all. In two runs at `f5355df`, 5 and 12 had not moved after 100 s.

## Cause

As [O4](O4.md).

## Fix

As O4. One run at `1df6dfe` moved all 150 in 68.4 s and reset nobody, on 32 cores with a load average of over 100. The test allows 75 s.

## Cost

As O4.
