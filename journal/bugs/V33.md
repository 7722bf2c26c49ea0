# V33. A backup's deleted scratch file keeps its lease

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_backups_scratch_file_is_free_once_the_backup_ends` in `tests/test_libvirt_lifetimes.py`; `test_an_image_that_is_open_stays_leased_though_its_link_is_deleted` in `tests/test_libvirt_lifetimes.py`
- **Found by:** a review of the limits in the manual

## How it showed

In the first test, the lease stayed if the file was deleted before the release, and went if it was not.

## Cause

The lease is named by the file's inode, and the library worked the name out again at the release, when the file had gone.

## Fix

The library notes the lease's name and the file's inode in `/run` when a guest gains a file. At the release it uses that name, if the path leads nowhere and QEMU does not have the inode open. The second test has a deleted link to an image that is still open.

## Cost

One small file in `/run` for each shared file that a guest gains.
