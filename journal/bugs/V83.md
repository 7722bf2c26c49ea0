# V83. A guest gets the second device of a file system that is mounted

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_no_guest_gets_the_second_device_of_a_file_system_here` in `tests/test_libvirt_mounted_devices.py`; `test_each_device_of_a_mounted_btrfs_is_adopted` in `tests/alone/test_mounted_pools.py`
- **Found by:** a second reading of the fixes

## How it showed

In the tests, a guest starts on a device that its own host has mounted as a part of Btrfs, as ext4's journal or as XFS's log. `tenure adopt` leaves the second device of a pool's Btrfs with no lease.

## Cause

It is the rest of [V74](V74.md). The table of mounts has one source for each, and only that was compared or leased.

## Fix

A guest's devices are also compared with those that sysfs lists for Btrfs, with `/proc/fs/jbd2`, and with XFS's options. Adoption takes the lease of each device of a Btrfs, also of one that was added since. [V86](V86.md) is what is left.

## Cost

A guest cannot read such a device, even if the mount is read-only. Linux does not list the other devices of F2FS, so they are still missed.
