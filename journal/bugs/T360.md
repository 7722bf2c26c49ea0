# T360. The cgroups that a dead daemon leaves are never removed

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_new_daemon_removes_the_cgroup_that_a_dead_one_left` in `tests/test_escapes.py`
- **Found by:** CI, on a machine that had run tests for eight hours

## How it showed

The machine had 55,000 cgroups. Each daemon that started or resumed walked them all, under a lock of the kernel's that every first grant needs. Grants and releases took seconds.

## Cause

A new daemon keeps an empty cgroup if a file system is newer than its ledger. It asked whether one had been absent at any time since 0, and the ledger gives 0 for never. So every file system was newer.

## Fix

It asks for a time after 0. A ledger that names a device opened for writing still stays, as writes to that may not have ended.
