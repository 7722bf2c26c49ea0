# O11. When hosts lose an array, the waiters for a hot lease each wait for it in turn

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_row_meets_its_targets[hot-split-fifo]`, `test_a_hot_lease_is_slow_in_a_split_only_until_each_host_has_noticed` in `tests/test_overload.py`
- **Found by:** CI
- **Known issue:** For about 15 s after hosts lose an array, a lease that several of them ask for each second can take 10 s to get. Let such requests wait that long.

## How it showed

The row `hot-split` has a p99 of 8 s, against its target of 0.5 s and 0.1 s before. Every slow request was made in the first 13 s after the cut.

## Cause

It is a cost of [P1](P1.md). A ballot waits 1.5 s for a disk that has just stopped answering, and a host that has not renewed since finds that out only in its
first ballot. It keeps its claim meanwhile, so those waits add up.

## Fix

None was tried. The waits could overlap, but the first waiters must still wait 1.5 s, so the row's target can be met only by giving up P1's defence. The row is unchanged, and expected
to fail. The second test holds the same run to that target from two renewals after the cut, and to no reset and no timeout throughout.

## Cost

None.
