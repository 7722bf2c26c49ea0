# R171. Status leaves out an image if its process holds another by the same path

- **Status:** open
- **Rank:** 3
- **Test:** `test_even_if_one_process_has_both` in `tests/test_relinked_status.py`
- **Found by:** the work on [T1041](T1041.md)
- **Known issue:** If one process holds two images through one link that was changed in between, the table of `tenure status` shows only the later. Use `--json`, or take each image by its own path.

## How it showed

It is the rest of T1041. A program with two clients took a link's file with each, and changed the link in between.

## Cause

Nothing on the disks tells an alias's lease from another image's.

## Fix

None was built. A mark in an alias's label would show in 0.4.0's messages.

## Cost

None.
