# T47. The old image can stay leased after a quick block copy and pivot

- **Status:** open
- **Rank:** 4
- **Test:** `test_the_old_image_is_free_after_a_quick_copy_and_pivot` in `tests/libvirt/unguarded_stories.py`
- **Found by:** a tester of the fixes for libvirt
- **Known issue:** If a block copy pivots at once, the guest may keep the old image's lease, so that image can be neither deleted nor used. Stop or migrate the guest.

## How it showed

After `blockcopy --pivot` of a 16 MiB image, QEMU had closed the old one, but `vol-delete` and a start on another host were refused. The story failed 3 of 9 times, and none of 10 with the hook removed. It is a race, so its mark is not strict.

## Cause

Not proven. The hook that follows a plug ([T11](T11.md)) takes every lease that the status calls for when it sees a new image. The status probably still lists the old image while libvirtd releases its lease, so the hook takes that again.

## Attempts

None. The hook could take only the leases of images that are new, or that QEMU has open.

## Cost

None so far.
