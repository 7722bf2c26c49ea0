# T47. The old image can stay leased after a quick block copy and pivot

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_the_old_image_is_free_after_a_quick_copy_and_pivot` in `tests/libvirt/overwrite_stories.py`; `test_the_hook_takes_no_lease_of_an_image_that_is_on_its_way_out` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

After `blockcopy --pivot` of a 16 MiB image, QEMU had closed the old one, but `vol-delete` and a start on another host were refused. The story failed 3 of 9 times, and none of 10 with the hook removed.

## Cause

The hook that follows a plug ([T11](T11.md)) takes every lease that the status calls for when it sees a new image. The status still lists the old image while libvirtd releases its lease, so the hook takes that again. A status made to look so shows the same.

## Fix

The hook takes only the leases of the images that it has seen arrive.

## Cost

None.
