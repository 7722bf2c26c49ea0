# S780. Under libvirt 12.9, every restore is refused

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_file_is_restored_once_and_an_older_one_never` in `tests/libvirt/save_stories.py`
- **Found by:** the libvirt stories, run on Debian's backport by a model that wrote none of the code

## How it showed

31 stories failed with "the file that it is restored from was not found".

## Cause

The lock driver looked for the file among the descriptors of the child that becomes QEMU. Under 12.9 that child does not inherit it.

## Fix

The child is a copy of the thread that opened the file. The preloaded library remembers, for each thread and request, the last save file that it opened. The child opens that path again, if it still leads to the same inode.
