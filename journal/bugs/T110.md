# T110. A compressed save on a server that squashes root cannot be restored

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_header_that_root_may_not_read_is_read_as_its_owner` in `tests/test_libvirt_data_files.py`
- **Found by:** tests of libvirt

## How it showed

Such a restore, or one with `--bypass-cache`, was refused: its file "was not found".

## Cause

The file is then open only in libvirt's helper. The fix of [V39](V39.md) opened that descriptor's path as the file's owner, who may not look into a process of root's.

## Fix

Root follows the path with `O_PATH`, and the owner opens what it found.

## Cost

None.
