# V89. A link or a migration gets past the check of a host's own mounts

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guests_link_to_a_drive_may_lie_outside_dev`, `test_no_guest_arrives_with_a_device_that_this_host_has_mounted` in `tests/test_libvirt_mounted_devices.py`
- **Found by:** tests of libvirt

## How it showed

A pool mounted a local drive that a guest had by a link outside `/dev`. A guest migrated to a host that had mounted its LUN by hand.

## Cause

It is the rest of [V73](V73.md). The guard looked only at images under `/dev`, and an arrival returned before the check.

## Fix

The guard looks at each image, and an arrival is checked as a start is.

## Cost

While a guest's file server does not answer, a command that mounts or overwrites a drive which is local, or has no identity, can wait for it.
