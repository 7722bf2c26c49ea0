# V19. With the default settings, no writable disk can be plugged in, snapshotted or copied

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_guest_with_a_lease_can_gain_a_disk_with_libvirts_default_settings` in `tests/libvirt/plug_stories.py`; `test_with_those_settings_a_lun_is_guarded_from_its_plug_to_its_unplug`, `test_and_a_guest_on_a_lun_can_be_snapshotted_committed_and_copied` in `tests/libvirt/plug_stories.py`; `test_one_with_no_identity_needs_a_lease_that_names_its_array`, `test_and_is_not_overwritten` in `tests/test_libvirt_overwrites.py`
- **Found by:** the history does not say

## How it showed

For a guest with a `<lease>`, each fails with "Read/write, exclusive access, disks were present, but no leases specified".

## Cause

libvirt's driver looks only at the one new image, and refuses before it calls the library.

## Fix

[T41](T41.md)'s extra resource makes the driver's list not empty, so the driver calls the library. That applies `require_lease_for_disks` to the whole guest, as at a start, checks the array and takes the identity lease.

An image with no identity is guarded only by the guest's `<lease>`s, which cannot gain image disks while they are held. It is refused unless they name its array. Nothing shows who else uses it, so one that has data can be plugged in, but is no target for a copy, a backup, a snapshot or a commit.

## Cost

None.
