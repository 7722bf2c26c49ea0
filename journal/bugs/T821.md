# T821. The search for an image's writers misses a renamed file, and a process whose first thread has ended

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_it_does_after_a_command_that_succeeded` in `tests/test_image_writers.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

In either case the lease moved while the worker wrote.

## Cause

[R100](R100.md)'s rule knew a file by its inode and its last name, and read only the first thread's descriptors.

## Fix

The inode also counts by any path under the file's mount. The descriptors are those of the first thread that has any.

## Cost

A file with the same inode number, on a file system that is mounted below that one, passes for the image.
