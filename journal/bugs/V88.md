# V88. A pull writes a read-only disk under a share

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_pull_is_only_for_a_disk_that_the_guest_writes` in `tests/test_libvirt_preload.py`; `test_nothing_is_pulled_into_a_read_only_disk` in `tests/libvirt/image_stories.py`
- **Found by:** tests of libvirt

## How it showed

Guests on two hosts had one qcow2 overlay as a `<readonly/>` disk. `virsh blockpull` succeeded for both, and the second replaced the first's tables. The image lost its data.

## Cause

QEMU reopens the disk for writing. libvirt allows that, and tells the lock driver nothing.

## Fix

The preloaded library stands in front of both calls that pull. They are refused unless they name a disk that the guest writes, and that is not `<shareable/>`.

## Cost

A read-only disk is flattened while no guest uses it, even if it is a local file. `blockcopy` of such an overlay can crash QEMU 7.2, with or without Tenure. A pull must name a network disk by its target.
