# V37. Storage behind an adapter that is passed through has no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_device_that_can_have_no_lease_is_refused` in `tests/test_libvirt_devices.py`
- **Found by:** a review of the limits in the manual

## How it showed

With libvirtd's files and sysfs made up, a guest started with a Fibre Channel adapter. With no `<disk>` it needs no `<lease>`, so it could run twice on the same LUNs. The test failed without the fix. No real adapter or NVDIMM was tried.

## Cause

The host does not see those LUNs, so it can neither name nor drain them. An NVDIMM's file is not a `<disk>` either, and a migration's destination writes it while the source runs.

## Fix

A start or a plug is refused for vhost-scsi, for a PCI device whose class is SCSI, RAID, SAS or Fibre Channel, and for persistent memory on storage across a network. The doctor and `tenure adopt` name a guest that already has one. NVMe and SATA controllers pass, as their drives are this host's. What a guest reaches over its own network is not the host's to guard.

## Cost

Such guests must get their LUNs as `<disk device='lun'>`, even from an adapter whose drives are local.
