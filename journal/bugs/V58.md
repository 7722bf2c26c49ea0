# V58. `pool-start` mounts a LUN in use by its label, or beside a reader

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_pool_names_its_devices_by_their_paths` in `tests/test_libvirt_overwrites.py`; `test_a_pool_does_not_mount_an_image_that_a_guest_reads` in `tests/test_libvirt_overwrites.py`; `test_no_pool_mounts_a_lun_that_a_guest_reads` in `tests/libvirt/overwrite_stories.py`
- **Found by:** tests of libvirt

## How it showed

A file system pool whose source was `LABEL=...` mounted a LUN that a guest used. One with a path mounted a LUN that a guest read.

## Cause

It is the rest of [V51](V51.md). A source that was no path counted as a local file, which has no lease. And the start only shared the lease, as a reader does.

## Fix

A command that writes a pool's device is refused unless that is a full path, and a mount unless it exists. A mount takes the device's identity lease alone. Only GFS2 and OCFS2 share it, as the pool's format or the superblock shows. A drive that no other host reaches may have one path or UUID on many hosts. So its lease is still shared, and the mount is refused if a guest on this host has the device.

## Cost

A source such as `LABEL=data` must become `/dev/disk/by-label/data`. Without automatic leases, no pool mounts shared storage that has no identity. [V70](V70.md) has the rest.
