# V86. A mount that libvirt did not make has no lease until it is adopted

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_pools_device_is_guarded_before_it_is_adopted` in `tests/alone/test_mounted_pools.py`
- **Found by:** a second reader of the fixes
- **Known issue:** A pool's device that `/etc/fstab` or an administrator mounts, or that `btrfs device add` adds, keeps no other host's guest out until libvirtd starts or `tenure adopt` is run. Its external journal or log never does. Let libvirt mount shared devices, and keep each pool on one.

## How it showed

In the test, a pool's device is mounted as `/etc/fstab` would. A guest on another host starts on it before the pool is adopted.

## Cause

It is the rest of [V72](V72.md) and [V74](V74.md). `mount` and `btrfs device add` ask Tenure nothing, and at boot the host has not even joined.

## Attempts

None can work before the adoption, since the device is written before any of Tenure's programs hears of it. Nor can the other host tell from the superblock: a mounted file system looks like one that a crashed guest has left.

Adoption ends it for the pool's own device, and for all of a Btrfs ([V83](V83.md)). An external journal or log that is mounted already gets no lease even then, since the daemon cannot see when it is let go. `tenure doctor` objects to it. Teaching the daemon that has not been tried.

## Cost

None.
