# P8. Waiters on a hot lease starve when hosts reach different majorities

- **Status:** fixed
- **Rank:** 4
- **Test:** `HotLease.EveryWaiterHasItsTurnWhenHostsReachDifferentMajorities` in `tools/sim/stories/hot_lease_test.cc`
- **Found by:** the history does not say

## How it showed

Each third of 80 real hosts is cut from a different array, and all hog one lease. At `f5355df`, 19 of 301 waits of a fence time timed out, with the lease free 96% of the time.

## Cause

A read of a rival's area waited 1 s for a silent disk, with the whole queue behind it: see [hot leases](../hot-leases.md#hosts-that-reach-different-arrays).

## Fix

`0541cdf`. The same run at `1df6dfe` had no timeout in 1,302 waits. Each host had 15 to 19 turns, and the longest wait was 6.1 s. The story was seen to fail at `f5355df`, with 83 timeouts.

## Cost

None known.
