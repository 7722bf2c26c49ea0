# A105. A file in a named folder gets a second writer by a bind mount at its own path, or a hard link outside

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_also_if_that_is_at_the_hosts_own_path_and_the_file_was_renamed`, `test_a_hard_link_outside_a_named_folder_is_refused` in `tests/test_claimed_images.py`
- **Found by:** a tester of the fixes of images

## How it showed

A container had bound a folder inside the pool at the host's own path, and was granted a held file that had been renamed. A name with a hard link outside the pool was granted alone.

## Cause

Both are the rest of [K724](K724.md). The daemon kept the client's mount if the path was the same, and a file's mount is a part of its identity. The link passed for a local file.

## Fix

The daemon takes its own mount whenever the client's differs. A file with several links is refused outside a named folder, if its file system has one. [A107](A107.md) is left.

## Cost

None.
