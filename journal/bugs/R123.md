# R123. A guest that is adopted without `CAP_SYS_RESOURCE` has no mark for its children

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_an_adopted_guests_child_keeps_its_lease` in `tests/test_proxies.py`
- **Found by:** the work on [T620](T620.md)

## How it showed

Such a manager took a lease with `admitted()`. The guest went to the background, and another host was granted the lease.

## Cause

Only that capability lets a process set another user's limits.

## Fix

The daemon tags the guest and its descendants in the [record of forks](../record-of-forks.md), which needs no mark. [R140](R140.md) is the rest: a daemon that can keep none.

## Cost

That record's.
