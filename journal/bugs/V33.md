# V33. A backup's deleted scratch file keeps its lease

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_backups_scratch_file_is_free_once_the_backup_ends` in `tests/test_libvirt_lifetimes.py`
- **Found by:** a review of the limits in the manual
- **Known issue:** A backup's scratch file on shared storage keeps its identity lease until QEMU exits, if libvirt deletes it. A new file with the same path and inode is refused meanwhile. Keep scratch files on a local filesystem, or make them yourself and use `--reuse-external`.

## How it showed

In the test, the lease stays if the file is deleted before the release, and goes if it is not.

## Cause

The lease is named by the file's inode, and the library works the name out again at the release, when the file has gone.

## Fix

None has been built. The library could note the name when it takes the lease. It must then tell a deleted file from a deleted link to an image that QEMU still has open, or it would release a lease that is needed.

## Cost

None yet.
