# T101. A remount in a container keeps no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_remount_in_a_container_keeps_the_lease` in `tests/alone/test_mount_evidence.py`
- **Found by:** tests of D34's fix

## How it showed

A program in a container had a volume mounted read-only. It took the device's lease, made the volume writable, wrote and released.
The lease moved.

## Cause

A file system that was not in the daemon's table was taken for writable from the start, so the remount changed nothing.

## Fix

Its state is now read: for ext4 from `/proc/fs/ext4`, and for XFS, F2FS and Btrfs from the table of each process's mount namespace.
EROFS is never writable. [D41](D41.md) did the rest.

## Cost

While the daemon's table lacks a file system of those three kinds, each look at the mounts lists `/proc`. That was not timed.
