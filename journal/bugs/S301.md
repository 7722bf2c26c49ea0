# S301. A loop device on a renamed or linked file on FUSE does not keep its image

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_loop_device_goes_by_its_files_inode_and_not_its_name`, `test_so_does_a_ring_once_its_server_has_answered` in `tests/test_image_writers.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A second host was granted the image while the first one's loop device wrote it.

## Cause

The path of a loop device's or a ring's file was looked up only in Linux's cache, which FUSE trusts for a second. Otherwise only its last name was compared.

## Fix

A deputy asks the loop device for its inode, and looks a ring's path up in full.

## Cost

While such a file's server hangs, the leases of files that have no count stay on that host.
