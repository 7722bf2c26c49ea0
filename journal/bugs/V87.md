# V87. A drive with no identity gets two leases by two paths on two hosts

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_guest_elsewhere_is_kept_off_a_pools_drive_by_any_path` in `tests/test_libvirt_mounted_devices.py`; `test_no_guest_writes_a_drive_that_has_no_identity`, `test_the_map_names_a_drive_for_every_path_and_part` in `tests/test_images.py`
- **Found by:** a second reading of the fixes

## How it showed

In the test, a pool has a virtio drive by one path, and a guest on another host starts on it by another.

## Cause

Such a drive shows nothing that is the same on both hosts, so its path stood in.

## Fix

Such a drive is refused to a writer, unless `[image_names]` names it or calls it local. Nothing falls back to a path, or to a file system's UUID as [V82](V82.md) did: a guest can change that.
A virtio serial number is free text, and often missing or the same for many drives.

A file with no identity, as on FUSE, is refused too with automatic leases. Without them it still goes by its guest's `<lease>`, so two keys for one such file give two writers, as the manual says.

## Cost

A host with such drives needs a line for each in `tenure.toml`. Its guests that already run are not stopped, and `tenure doctor` names them.

A second reader, a language model, read the fix's tests: the failing one of the report now demands both refusals, and then one lease for both paths.
