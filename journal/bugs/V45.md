# V45. A migration copies a `<shareable/>` disk over an image in use

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_migration_copies_onto_no_shareable_disk_that_other_hosts_reach` in `tests/test_libvirt_devices.py`; `test_a_migration_does_not_copy_a_shareable_disk_onto_a_lun_in_use` in `tests/libvirt/device_stories.py`
- **Found by:** tests of libvirt

## How it showed

With `--copy-storage-all --migrate-disks`, a LUN that a third host's guest had to itself was overwritten. The first test failed without the fix.

## Cause

The destination took no lease for a `<shareable/>` disk, as libvirt copies none unless it is named. The status does not say which are.

## Fix

The preloaded library reads the names from the destination's first call. The migration is refused if one is `<shareable/>` and not a local file. A share would not keep the disk's other users out.

## Cost

Such a disk cannot move to other shared storage in a migration.
