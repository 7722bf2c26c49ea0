# V5. A saved guest is restored on an image that has changed

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_managed_save_is_not_restored_if_its_image_could_not_be_compared`, `test_a_managed_save_is_checked_once_the_lease_is_held`, `test_an_edit_of_a_managed_save_does_not_renew_its_note`, `test_a_managed_save_sees_a_change_at_the_end_of_a_lun`, `test_a_saved_file_is_not_restored_once_the_guest_has_run` in `tests/libvirt/save_stories.py`
- **Found by:** the history does not say

## How it showed

In five ways: a volume that a site's hook activates, a run elsewhere while the restore waited, an edited save, a write beyond 256 MiB, and a plain `virsh save`. The reproducer already passed when it was taken in, so its story was not seen to fail here.

## Cause

The images were compared in part, with no lease held, and only for a managed save. One that could not be read counted as unchanged.

## Fix

Every save is noted and compared under its leases, a block device is read whole, and what cannot be compared is refused: see [the journal](../guests-images.md).

## Cost

A save and a restore each read the guest's block devices. A network disk needs the operator's word.
