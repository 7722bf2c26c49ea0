# T39. A read-only mount that is left behind gives later holders on its host old data

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_read_only_mount_that_was_left_behind_gives_no_later_holder_old_data` in `tests/alone/test_left_mounts.py`
- **Found by:** a tester of holders
- **Known issue:** A file system that stays mounted read-only keeps no lease, and later holders on that host read old data from it, even through a new mount. Unmount it on every path, as with a shell's `trap`, and after making a busy one read-only.

## How it showed

A command failed between `mount -o ro` and `umount`. Another host rewrote a file under the lease. A new command on the first host
mounted the device afresh, and read the old contents.

## Cause

A read-only mount keeps no lease, and a grant drops no pages of a mounted device. A second mount shares the first one's superblock and
caches.

## Attempts

No fix has been tried. Dropping the device's pages would leave the file system's own caches. The fix left to try is to let a read-only
mount keep its lease. For that the ledger must note opens for reading, a share's plain release must wait, and making a busy mount
read-only can no longer free its lease.

## Cost

None.
