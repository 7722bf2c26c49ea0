# K206. A hard link or a rename gives a file a second writer

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_link_or_a_rename_gives_a_file_no_second_writer`, `test_nor_a_guests_file` in `tests/test_image_spellings.py`; `test_a_file_is_refused_if_only_its_alias_is_known` in `tests/test_aliases.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

While one host held a file in a named folder, another was granted its hard link, and its path after the folder had been renamed. The generation in the file fell 38 times.

## Cause

The path was part of the identity, in a named folder and on a file server.

## Fix

The identity is what the file system gives, and the old one stays as an alias, whose lease its user takes too. These were weighed:

| Choice | Why not alone |
| --- | --- |
| Refuse files with several links | A rename leaves one link. |
| A mark on the file | NFSv3 has no extended attributes, readers could not write one, and `cp -a` copies it to every clone. |
| The file system's ID and the inode | Servers are often all set to `fsid=0`, and number inodes alike. Unrelated images would keep each other out. |
| NFS's handle, which has the inode's generation too | A server may give one for each version of NFS, and FUSE may number inodes by host. Two hosts that use one path would then both write, where they did not before. |

So it is the handle, or the inode where there is none, and the path beside it. A program that is still linked with release 0.4's library sends no handle, so it is refused a new grant of a file on NFS or CephFS, with the remedy.

The tests have made-up tables of mounts over a local file system. No real NFS or Ceph server has given a handle yet.

## Cost

One more lease for each shared file, and one more system call to find it.
