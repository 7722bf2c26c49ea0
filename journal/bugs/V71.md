# V71. A log can empty an image that has no identity

- **Status:** open
- **Rank:** 2
- **Test:** `test_nor_does_a_log_empty_one` in `tests/test_libvirt_devices.py`
- **Found by:** a second reader of the fixes
- **Known issue:** Without automatic leases, a device's log at the path of an image in use empties it, if the storage shows no identity and its locks do not reach across hosts. Turn on automatic leases on every host.

## How it showed

In the test, a guest may start with its console's log at the path of a running guest's image, on a FUSE mount.

## Cause

It is the rest of [V57](V57.md). No lease stands for such a file, so nothing tells it from the log of the guest's last run.

## Attempts

V57 refuses a socket wherever there is data, and heeds QEMU's lock. For a log, none was built: the same rule would refuse the second start of every guest that keeps its log there.

## Cost

None.
