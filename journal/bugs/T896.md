# T896. A container that has an image under another name does not keep it

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_does_a_container_that_has_it_under_another_name` in `tests/test_image_writers.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

A worker had the file bound as `/disk.img`. The image moved while it wrote.

## Cause

[R100](R100.md)'s search knew a file by its inode with its name or its mount's folder.

## Fix

Its inode with its file system's number counts too.

## Cost

None.
