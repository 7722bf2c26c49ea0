# R142. A writer of another file system's file can keep an image if neither file shows a time of birth of its own

- **Status:** open
- **Rank:** 4
- **Test:** `test_nor_does_it_if_the_image_shows_no_time_of_birth` in `tests/test_image_writers.py`
- **Found by:** the work on [T824](T824.md)
- **Known issue:** On NFS, FUSE or a cloned file system, an ended holder's image stays held while a process on its host writes another file system's file with the same inode number, and the same name or a mount below the image's. `tenure who` names that process. Have it close the file.

## How it showed

It is the rest of T824. The test's client sends no such time.

## Cause

FUSE and most kernels' NFS show none, and a clone of a whole file system has the same.

## Fix

None. NFS handles would tell two exports apart, but one file has several if it is exported twice, and a miss gives two writers. Nor would holding the file by `O_PATH`: a second mount of one export can have inodes of its own.
A file on a block device's file system is spared if [its count of writers](../image-writers.md) can be read.

## Cost

None.
