# O9. Hot leases collapse on full arrays

- **Status:** open
- **Rank:** 4
- **Test:** `test_hot_leases_keep_moving_on_full_arrays` in `tests/slow/test_crowded_arrays.py`; `test_a_row_meets_its_targets` in `tests/test_overload.py`
- **Found by:** the history does not say
- **Known issue:** On full arrays, about 4 in 1,000 requests for leases that many hosts want at once are not granted within their wait. Ask again, or wait longer.

## How it showed

At `f5355df`, the simulated `hot` row had 696 timeouts, and grants fell from 660 to 200 a second.

## Cause

The longer a lease's queue, the more each waiter read, which lengthened the queue.

## Attempts

`0541cdf`: see [hot leases](../hot-leases.md). At 200 hosts, seeds 1 and 2 then granted all of about 6,300 requests, where `f5355df` was seen to grant 3,027.
The row has not been run on 800 real hosts since `34f2c2d`, when eight cores gave 45 timeouts.

The collapse has not come back, but at `c5a032e` seed 1 grants 6,314 of 6,340, so the slow test is expected to fail. The cause of that has not been traced.

## Cost

None known.
