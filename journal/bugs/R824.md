# R824. A new file that gets the inode of a held, deleted one is busy

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_new_file_is_free_though_it_has_a_held_ones_inode`, `test_that_costs_a_program_neither_its_own_locks_nor_the_file_after_a_release` in `tests/test_reused_inodes.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A held file was replaced by a rename. The next new file got its inode, and `tenure run --image` of that one was refused.

## Cause

Since the fix of [K206](K206.md), such a file goes by its inode's number, so that a link or a rename gives it no second lease.

## Fix

The library keeps each held file mapped, so its inode is not freed. It opens the file from a thread with an empty table of descriptors, so the close drops none of its caller's locks.

An `O_PATH` descriptor in the daemon was considered. FUSE and SMB do not tell their server of one, it would end at a restart, and the daemon follows no user's path.

A holder that has ended, or whose host has died, keeps nothing open. A new file with that inode is then busy until the lease has moved, like the old file itself.
A birth time or an inode's generation would tell the two apart. But FUSE need not show every host the same, and hosts that differed could both write a linked file.

## Cost

One short thread for each grant of a file that is not on NFS or CephFS. Its file system cannot be unmounted while it is held.
