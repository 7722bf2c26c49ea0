# T886. libvirt forgets a snapshot that stays in an image which somebody reads

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_qemu_img_gets_no_snapshot_of_an_image_that_is_read` in `tests/test_libvirt_writes.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

`virsh snapshot-delete` of a guest that was shut off exited with 0, and `qemu-img` still listed the snapshot.

## Cause

The guard took the images only as a reader, and libvirt ignores the refusal of `qemu-img`.

## Fix

A deletion or a revert first takes each image that it will write, and the host [keeps them](R423.md) until it has ended.

## Cost

None.
