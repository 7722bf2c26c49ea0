# T27. A copy of an old save is taken for the next

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_copy_of_an_older_save_is_not_taken_for_the_one_that_follows_it` in `tests/test_libvirt_images.py`; `test_a_copy_of_the_last_save_is_not_taken_for_the_next` in `tests/libvirt/save_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

After `cp vm.sav vm.sav.old; virsh save vm vm.sav`, the old copy was restored on images that had changed.

## Cause

A save was known by its date alone, with 2 s to spare at each end for a file server's clock.

## Fix

Nothing is spared now. The date must fall within the save, and [V20](V20.md)'s preloaded library, which sees the file's name, then notes its exact date (`test_nor_is_one_that_is_made_during_the_next`). Both stories pass, and the quick test failed without the fix.

## Cost

A copy must keep the date to the microsecond. Where libvirtd lacks that library, or root cannot see the file, a file server's clock must agree with the host's, and a copy that is made during a save still passes for it.
