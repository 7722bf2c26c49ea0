# T39. A read-only mount that is left behind gives later holders on its host old data

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_read_only_mount_that_was_left_behind_gives_no_later_holder_old_data`, `test_a_mount_keeps_its_lease_whether_or_not_it_is_writable` in `tests/alone/test_left_mounts.py`
- **Found by:** tests of holders

## How it showed

A command failed between `mount -o ro` and `umount`. Another host rewrote a file under the lease. A new command on the first host
mounted the device afresh, and read the old contents.

## Cause

A read-only mount kept no lease, and a grant drops no pages of a mounted device. A second mount shares the first one's superblock and
caches.

## Fix

A file system keeps its lease until it is unmounted, writable or not, by the rule of D32. That goes for a share's release and offer
too. Dropping the device's pages would have left the file system's own caches.

## Cost

Making a busy mount read-only no longer frees its lease. The first reader on a host to mount a device keeps its share until the last
has unmounted it. A holder that has opened any block device reads the table of mounts once more at each release.
