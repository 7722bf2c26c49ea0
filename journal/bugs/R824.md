# R824. A new file that gets the inode of a held, deleted one is busy

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_new_file_is_free_though_it_has_a_held_ones_inode` in `tests/test_reused_inodes.py`
- **Found by:** a tester of the fixes, who wrote none of the code
- **Known issue:** If a file in a named folder is deleted or replaced while a program holds it without having it open, a new file that gets its inode is refused as busy. End the old file's holder, or use a copy of the new file.

## How it showed

A held file was replaced by a rename. The next new file got its inode, and `tenure run --image` of that one was refused.

## Cause

Since the fix of [K206](K206.md), such a file goes by its inode's number, so that a link or a rename gives it no second lease.

## Fix

`tenure run --image` keeps the file open, so that its inode is not freed: `test_no_new_file_gets_the_inode_of_a_commands_image`. The libraries do not, as closing it would drop their caller's own locks on the file.

A birth time or an inode's generation would tell the two apart. But FUSE need not show every host the same, and hosts that differed could both write a linked file.
