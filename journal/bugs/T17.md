# T17. A snapshot of a guest that is shut off formats another guest's LUN

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_qemu_img_rewrites_an_image_only_under_its_leases` in `tests/test_libvirt_writes.py`; `test_a_snapshot_does_not_format_a_lun_that_another_guest_writes` in `tests/libvirt/offline_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

`virsh snapshot-create --disk-only` was given a LUN in use as its overlay, and wrote a qcow2 header over it.

## Cause

[V1](V1.md)'s `qemu-img` took leases only for `snapshot` and `resize`.

## Fix

It also does for `create` and `convert`, if the target exists and is not an empty file.

## Cost

As for V1.
