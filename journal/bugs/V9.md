# V9. A migration that copies storage writes with no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_migration_copies_only_to_images_that_nobody_has` in `tests/test_libvirt_guards.py`; `test_a_copy_of_the_storage_does_not_write_over_an_image_that_is_in_use`, `test_a_guest_migrates_with_a_copy_to_a_lun_that_is_free` in `tests/libvirt/migration_stories.py`
- **Found by:** the history does not say

## How it showed

`--copy-storage-all` wrote over the guest's own shared image, or over another guest's. The reproducers and the quick test failed without the fix.

## Cause

An arriving guest took no lease before the switch, and its QEMU is here written from the start.

## Fix

The job's flags show such a migration, and the images' leases are then taken before QEMU starts. A `<lease>` stays with the source until the switch, unless an image has no identity.

## Cost

libvirt does not show which disks `--migrate-disks` names, so a copy is refused if the guest keeps any shared writable image. So is a copy to storage with no identity under the same `<lease>`.
