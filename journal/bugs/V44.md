# V44. A volume of a disk, iSCSI, SCSI or multipath pool has no identity lease

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_is_a_volume_whose_path_is_never_told` in `tests/test_libvirt_devices.py`
- **Found by:** tests of libvirt

## How it showed

Without automatic leases, `vol-wipe` erased such a volume under its running guest, and a second guest started on it. The test failed without the fix.

## Cause

libvirtd's status has the pool and the volume's name, which do not give the path. Only a writer's automatic lease does.

## Fix

A start or a plug is refused if no automatic lease will give the path away: without automatic leases, or for a read-only volume. The refusal says to name the device as a `<disk type='block'>`. The doctor and `tenure adopt` name a guest that already has one.

## Cost

Those definitions must be changed, or automatic leases turned on.
