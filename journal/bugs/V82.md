# V82. A pool writes a drive with no identity that is in use by another path

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_no_pool_writes_a_drive_that_a_guest_here_has_by_another_path`, `test_two_pools_on_one_file_system_keep_each_other_out_by_any_path` in `tests/test_libvirt_mounted_devices.py`
- **Found by:** a second reading of the fixes

## How it showed

In the tests, a pool is built or started on a virtio drive's partition while a guest on its host has a link to that, or the whole drive. Two pools start on one file system by two paths.

## Cause

It is the rest of [V73](V73.md). Such a drive's lease is named by its path. Only for a local drive did the guard also look at the host's own guests.

## Fix

It does so for any device with no identity, at a mount and for each command that overwrites one. A pool also takes the lease of its file system's link in `/dev/disk/by-uuid`, if udev has made that. [V87](V87.md) is what is left.

## Cost

One more lease for such a pool. Hosts whose own drives are clones must give each file system another UUID.
