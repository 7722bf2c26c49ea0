# V13. A transient disk is opened for writing with no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_transient_disk_that_qemu_opens_for_writing_is_not_shared` in `tests/test_libvirt_guards.py`; `test_a_transient_disk_is_not_opened_for_writing_without_its_lease` in `tests/libvirt/image_stories.py`
- **Found by:** the history does not say

## How it showed

A guest with a `<transient/>` disk repaired a qcow2 image that was in use elsewhere. A reader's share had already stopped that, but it let QEMU open for writing an image that others read. The quick test was seen to fail without the fix.

## Cause

Transient disks counted as read-only. QEMU opens one for writing until its overlay exists.

## Fix

Only one with `shareBacking='yes'` is shared.

## Cost

Guests on several hosts that use one transient base need `shareBacking='yes'`, as those on one host do.
