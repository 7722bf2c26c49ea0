# V71. A log can empty an image that has no identity

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_nor_does_a_log_empty_one` in `tests/test_libvirt_devices.py`
- **Found by:** a second reading of the fixes

## How it showed

In the test, a guest may start with its console's log at the path of a running guest's image, on a FUSE mount.

## Cause

It is the rest of [V57](V57.md). No lease stands for such a file, so nothing tells it from the log of the guest's last run.

## Fix

Such a file is refused if it has data, as it is for any command that overwrites one. The message names the remedy, which is automatic leases.

## Cost

Without those, a guest that keeps a log or an NVDIMM's file on shared storage with no identity cannot start a second time, or arrive, until that file is moved to a local disk.
