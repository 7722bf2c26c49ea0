# O9. Hot leases collapse on full arrays

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_hot_leases_keep_moving_on_full_arrays` in `tests/slow/test_crowded_arrays.py`; `test_a_row_meets_its_targets` in `tests/test_overload.py`

## How it showed

At `f5355df`, the simulated `hot` row had 696 timeouts, and grants fell from 660 to 200 a second.

## Cause

The longer a lease's queue, the more each waiter read, which lengthened the queue.

## Fix

`0541cdf`: see [hot leases](../hot-leases.md). At 200 hosts, seeds 1 and 2 grant all of about 6,300 requests, where `f5355df` was seen to grant 3,027.
The row has not been run on 800 real hosts since `34f2c2d`, when eight cores gave 45 timeouts.

## Cost

None known.
