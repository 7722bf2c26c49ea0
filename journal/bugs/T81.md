# T81. A guest cannot resume after its `<shareable/>` disk was copied to a network disk

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guest_resumes_after_its_shareable_disk_was_copied` in `tests/test_libvirt_shareable_disks.py`; `test_a_guest_resumes_and_migrates_after_a_copy_of_its_shareable_disk` in `tests/libvirt/image_stories.py`
- **Found by:** tests of libvirt

## How it showed

After the pivot, a pause or a migration left the guest paused, with "a process's shared leases are never offered". The first test failed in that way without the fix.

## Cause

The target's lease is taken exclusively, and so a pause offers it. The resume asked for it as a share, as the definition has it. Only a reader's lease kept the mode that it had.

## Fix

Every lease that the definition would share keeps the mode that it has, at a resume, an arrival and an adoption.

## Cost

Other guests cannot join that disk until this one's QEMU exits. They were writing the old image, so they could not have followed the pivot.
