# V40. An old save is restored in the place of a new one

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_an_old_file_is_not_taken_for_a_new_one_that_is_open_too`, `test_a_save_that_fails_beside_another_does_not_renew_its_old_file` in `tests/libvirt/save_race_stories.py`; `test_a_save_that_wrote_nothing_does_not_renew_an_older_one` in `tests/test_libvirt_images.py`
- **Found by:** a hint from tests of the clients and connectors, and a reading of the code

## How it showed

With a restore of the newest file under way, a restore of an older one succeeded, in 2 of 2 runs. So it did, in 1 of 2, after a save to the older file had failed beside another save.

## Cause

The hook checked the date of any save of the guest that libvirtd had open. And each save call, even one that had failed, gave the newest note the date of its own file.

## Fix

A launch checks its own file ([T48](T48.md)), and a note is made whole by one call ([T49](T49.md)).

## Cost

See those.
