# V51. `pool-start` mounts a LUN that a guest writes

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_pool_does_not_mount_an_image_in_use` in `tests/test_libvirt_overwrites.py`; `test_a_pool_is_neither_built_on_a_lun_in_use_nor_deleted_from_it` in `tests/libvirt/overwrite_stories.py`
- **Found by:** a review of the driver

## How it showed

The guard let the start of a file system pool go ahead on a device in use.

## Cause

Only a start that formats was guarded, but a mount writes too.

## Fix

The start shares the device's leases, which keeps out its writers but not the guests with files in a cluster file system on it. The other order is [V55](V55.md), and [V58](V58.md) has the rest.

## Cost

A pool on a device with a lease does not start while `tenured` is down.
