# V28. A LUN that a guest gets as a SCSI `<hostdev>` has no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_lun_is_not_passed_through_with_no_lease` in `tests/test_libvirt_overwrites.py`; `test_a_lun_is_no_hostdev` in `tests/libvirt/unnamed_plug_stories.py`
- **Found by:** looking for the kind of [T41](T41.md)

## How it showed

With libvirtd's files made up, such a guest started, and nothing was taken for the LUN. So another guest could write it too, and the guest's `<lease>` would not name its array.

## Cause

libvirt's driver and the library look only at `<disk>`s.

## Fix

A start or a plug is refused for a writable SCSI `<hostdev>`, unless sysfs shows that it is no disk. The doctor names a guest that already has one. `<disk device='lun'>` passes the same commands through, and is guarded.

## Cost

Those definitions must be changed. A tape drive that QEMU reaches by iSCSI is refused too, so the host must log in to it.
