# V55. A guest starts on a device that a pool has mounted

- **Status:** open
- **Rank:** 2
- **Test:** `test_no_guest_starts_on_a_device_that_a_pool_has_mounted` in `tests/test_libvirt_overwrites.py`
- **Found by:** a review of the driver
- **Known issue:** A file system pool holds no lease once it has started, and takes none at an autostart. Do not give a guest a device that a pool on any host mounts.

## How it showed

In the test, a guest starts on a device after the guard of that device's `pool-start` has ended.

## Cause

It is the rest of [V51](V51.md). The guard lasts for one call, and the mount outlives it and libvirtd. An autostart makes no call that the preloaded library sees.

## Fix

None has been built. Left to try: a process that holds the share for as long as the device is mounted. But its host would be reset when the lease is lost.

## Cost

None yet.
