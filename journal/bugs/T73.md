# T73. A snapshot or a copy formats a shareable LUN that another guest uses

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_shareable_disk_is_not_overwritten` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

With the default settings, the target was one of the guest's own `<shareable/>` disks. The command failed in QEMU, but only after it had written a qcow2 header.

## Cause

A path among the guest's disks was taken to be guarded, though the guest only shared its lease. libvirt also makes the target of a shareable disk's copy shareable, so that too got only a share.

## Fix

An image with data that would only be shared can be plugged in, and nothing else.

## Cost

A `<shareable/>` disk can be copied only to a new file or a network disk.
