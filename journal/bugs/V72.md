# V72. A pool whose device was already mounted keeps no lease

- **Status:** open
- **Rank:** 2
- **Test:** `test_nor_on_one_that_was_mounted_before_the_pool_started` in `tests/alone/test_mounted_pools.py`
- **Found by:** a second reader of the fixes
- **Known issue:** A file system pool keeps no lease if its device was mounted before it started, as by `/etc/fstab` or before the upgrade to 0.3.0. A guest on another host can then write that device. Take it out of `/etc/fstab`, and destroy and start the pool once.

## How it showed

In the test, a guest starts on a device that another host had mounted before its `pool-start`.

## Cause

It is the rest of [V55](V55.md). The daemon keeps a lease only for a mount that is newer than the grant.

## Attempts

V55 covers each mount that libvirt makes. For older ones, none was built. Keeping the lease for them too would cover a start, but not a pool that has run since before the upgrade, which makes no call.

## Cost

None.
