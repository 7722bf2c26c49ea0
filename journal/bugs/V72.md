# V72. A pool whose device was already mounted keeps no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_nor_on_one_that_was_mounted_before_the_pool_started`, `test_a_pool_that_runs_without_its_lease_is_adopted` in `tests/alone/test_mounted_pools.py`; `test_a_pool_that_libvirtd_finds_mounted_is_adopted` in `tests/libvirt/overwrite_stories.py`
- **Found by:** a second reading of the fixes

## How it showed

In the test, a guest starts on a device that another host had mounted before its `pool-start`.

## Cause

It is the rest of [V55](V55.md). The daemon kept a lease only for a mount that is newer than the grant. And libvirtd takes a pool that it finds mounted, as by `/etc/fstab` or before an upgrade, to have started, and makes no call for it.

## Fix

Any mount of its device keeps an identity lease that a privileged client has taken, which only a pool's guard does. That needs no ledger, so it also holds for a daemon without cgroups.

Pools are adopted as guests are: when libvirtd starts, and by `tenure adopt`. `tenure doctor` names those that are left.

## Cost

A pool from `/etc/fstab` now has V55's costs too. A mount that libvirt does not make is unguarded until libvirtd has started and `tenured` has joined. If a guest has the device by then, Tenure can only report it.
