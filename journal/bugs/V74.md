# V74. A pool's mount writes a second device, which has no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_no_pool_mounts_a_file_system_that_has_a_second_device` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of libvirt

## How it showed

A pool had Btrfs on two LUNs, or ext4 with its journal on another. A guest on another host started on the second LUN, and both hosts wrote it.

## Cause

It is the rest of [V55](V55.md). The guard takes the leases of the device that the pool names, and the superblock or a mount option can name more.

## Fix

Unless its drive is local, such a pool is refused. The guard reads the superblocks of Btrfs, ext3, ext4 and F2FS, and the options by which they and XFS name devices. One that is mounted already gets the lease of its first device, and `tenure doctor` objects.

## Cost

Such a file system on a host's own SAS drives must be mounted by hand, for a `dir` pool. The external logs of JFS and ReiserFS, which are not among libvirt's formats, are not looked for.
