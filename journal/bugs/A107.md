# A107. A held file that is moved out of its named folder passes for a local one

- **Status:** open
- **Rank:** 2
- **Test:** `test_so_is_a_held_file_that_was_moved_out` in `tests/test_claimed_images.py`
- **Found by:** the work on [A105](A105.md)
- **Known issue:** If a named folder is on a file system that Tenure takes for local, a held file that is moved out of it has no identity, and a name with that image is granted beside its holder. Name the whole mount in `[image_names]`, or move no image that is in use.

## How it showed

A file was moved out of its named folder under its holder. On another host, a name with its new path as the image was granted.

## Cause

Only a file under a named folder has an identity. It needs a file system that Tenure takes for local, such as a shared kind that it does not know, or the server's own. On FUSE the file is refused.

## What is left to try

Every file on such a file system could go by its inode. But if only that folder is shared, as one that a host exports from its root, unrelated files of two hosts would then share a lease.

## Cost

None.
