# T824. A writer of another file system's file can keep an image's lease

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_writer_of_another_file_systems_file_keeps_nothing` in `tests/test_image_writers.py`
- **Found by:** a tester of the holders' fixes, who wrote none of the code
- **Known issue:** An ended holder's image stays held while a younger process on its host writes an unrelated file with the same inode number, and the same name or a mount below the image's. `tenure who` names that process. Have it close the file.

## How it showed

Two file systems each had a `disk.img` with the same inode number, as clones do. The holder of one exited, and its lease stayed for as long as a process wrote the other.

## Cause

[R100](R100.md)'s rule does not compare the file systems.

## Fix

Not built. The device's number will not do, as a container's own mount of one NFS export has another, and its writer would be missed. Left to try is the file's time of birth, which the client would have to send.
R100's rule stays meanwhile, since it prevents two writers.

## Cost

None so far.
