# T16. `tenure run` frees its lease under a mount that has left the table

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_file_system_that_lives_on_out_of_sight_keeps_the_lease` in `tests/alone/test_left_mounts.py`
- **Found by:** tests of the clients and connectors

## How it showed

A command ended with `umount -l`, or with an `umount` while a container had a copy of the mount, or left its device mounted through
a loop device. The lease moved, and the old superblock landed over the next holder's write. That reproducer now keeps the lease in
all three cases.

## Cause

The first fix of D6 looked only at the table of mounts at the command's end, and did not follow a loop device to its file.

## Fix

The keeper and the daemon share one list of mounted devices, which adds those that ext4, XFS, F2FS and Btrfs show in sysfs. The
keeper follows loop devices. The daemon's ledger (D6) catches each case by itself too.

## Cost

A script that names no device now also counts a file system that a container mounted while it ran, even a read-only one.
