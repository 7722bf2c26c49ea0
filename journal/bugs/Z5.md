# Z5. A file on a server gets another lease through a bind mount

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_it_has_through_a_bind_mount` in `tests/test_images.py`
- **Found by:** tests of libvirt and images

## How it showed

A guest wrote a file on NFS. On another host, that file was bound to another path, as a container is given one, and `tenure run --image` was granted. So it was for a folder of CephFS or SMB. The tables of mounts were made up.

## Cause

The path on the server came from the mount's source. For a mount of the file itself it ended in a slash. Other kinds than NFS do not show the bound part in their source at all.

## Fix

The bound part is read from `mountinfo`.

## Cost

One more read of `/proc` for each file on a server.
