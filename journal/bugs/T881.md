# T881. A revert to a shut-off snapshot kills its guest and is then refused

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_qemu_img_gets_no_snapshot_of_an_image_that_is_read`, `test_a_cordoned_host_ends_no_guest_for_a_revert` in `tests/test_libvirt_writes.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

On a cordoned host nothing was reverted. Beside a reader, only one of two disks was.

## Cause

The cordon and the readers were checked only if a QEMU was to start, but `qemu-img` writes the images too.

## Fix

Both are always checked, and the leases are [kept](R423.md).

## Cost

None.
