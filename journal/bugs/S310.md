# S310. Two hosts hold one file if one has named a mount of a folder inside the other's

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_is_one_that_mounts_only_a_folder_inside` in `tests/test_carried_names.py`
- **Found by:** a tester, after the fix of [R144](R144.md)

## How it showed

`gold` and `silver` were two named FUSE mounts, and `silver` was an export of `gold/vms`. One host held `gold/vms/disk`, and another was granted `silver/disk`.

## Cause

Only the top of each carried its name, and `silver` cannot see above its own.

## Fix

The image's own folder gets a `.tenure-name` too, which every path to the image passes. It has no path in it, so the folder can still be renamed.

[S260](S260.md) has the rest: a folder that root may not write, hard links in two folders, and a file that is moved.
