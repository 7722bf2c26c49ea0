# T924. A new file with a replaced image's inode keeps its lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_writer_of_a_later_file_with_the_images_inode_keeps_nothing` in `tests/test_image_writers.py`
- **Found by:** a tester of the holders' fixes, who wrote none of the code

## How it showed

A command replaced its image. Another process's new file got the old inode, and the lease stayed while that was open.

## Cause

[T896](T896.md)'s fix matched the inode and the file system before it compared the times of birth.

## Fix

Those come first. [R142](R142.md) covers files that show none.

## Cost

None.
