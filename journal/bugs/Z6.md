# Z6. A guest's `<lease>` does not wait for a file that it gained with no identity

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_guest_that_gains_a_file_with_no_identity_waits_for_everything` in `tests/alone/test_named_images.py`
- **Found by:** tests of libvirt and images

## How it showed

A guest with a `<lease>` started on a block device, and gained a file on FUSE, as by a plug or a snapshot. After a kill, its lease moved while a write elsewhere than that device was stalled.

## Cause

It came with [K2](K2.md)'s fix. A `<lease>` waits only for its guest's devices if it had no other image at the grant. Such a file took no lease, so the daemon never heard of it.

## Fix

The guest takes a share of the automatic lease of that file's path.

## Cost

The share stays until QEMU exits.
