# S781. A guest's `<pstore>` can be an image that another host writes

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_consoles_log_is_no_image_in_use`, `test_an_nvram_has_one_writer` in `tests/test_libvirt_devices.py`
- **Found by:** comparing the schemas of libvirt 9.0, 11.3 and 12.9

## How it showed

The hook let a guest start whose `<pstore><path>` named an image in use. QEMU maps that file for writing. It was shown only with stand-ins.

## Cause

libvirt gained the device after 9.0, and the list of files that a guest's devices write was made from 9.0's. The `<varstore>` of 12.9 would have been missed likewise.

## Fix

The first is checked as a console's log is, and the second has leases as an NVRAM does. [Qualifying a build](../qualifying-libvirt.md) now compares its schemas with a list, and refuses each new place that names a file.
