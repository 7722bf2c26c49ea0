# T824. A writer of another file system's file can keep an image's lease

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_writer_of_another_file_systems_file_keeps_nothing` in `tests/test_image_writers.py`
- **Found by:** a tester of the holders' fixes, who wrote none of the code

## How it showed

Two file systems each had a `disk.img` with the same inode number. The holder of one exited, and its lease stayed for as long as a process wrote the other.

## Cause

[R100](R100.md)'s rule did not compare the file systems.

## Fix

Their numbers will not do, as a container's own mount of one NFS export has another. So the client sends the file's time of birth, and a file with another is passed over. [R142](R142.md) is the rest.

## Cost

None.
