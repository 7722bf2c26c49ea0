# S140. A file on a file server moves while its only descriptor is in a socket's queue

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `test_even_if_linux_shows_no_count` in `tests/test_image_writers.py`; `hidden_writers_on_nfs` in `tools/san/hidden_writers.py`
- **Found by:** the work on [K601](K601.md)
- **Known issue:** A file on NFS, CephFS, SMB or GFS2 does not wait for a writer that has it only in a socket's queue, in a ring with no descriptor, or in the kernel's own iSCSI target by a path that has changed since. Keep the holder's own descriptor open until that writer is done, or use a logical volume.

## How it showed

It is the rest of K601. A worker sent its descriptor into a socket and closed it, and the image moved.

## Cause

`/proc` shows how many descriptors a socket's queue has, and not which. The one call that shows a file's count of writers, `F_SETLEASE`, fails on those file systems whatever the count.

## Two runs that no host can tell apart

A process that is no descendant of the holder has a socket with one descriptor in its queue, and the holder of a file on NFS is killed.

| | The descriptor is | The host must |
| --- | --- | --- |
| 1 | The image. The process receives it later, and writes. | Keep the lease |
| 2 | Anything else, and it stays there for good. Each command of `tenure run` has such a socket, and systemd keeps units' namespaces so. | Free the lease, as a dead holder's must move |

All that Linux shows of the process and the file is the same. To peek into the queue would read other programs' messages, can move their own place in it, and shows only the first with descriptors.
A BPF program could read the count, but Linux allows that only under the GPL, and the project has no licence.

A ring with no descriptor is alike: its mapping shows, and its files do not. So is a ring on Linux 6.1 whose file has a name of 32 bytes or more, which that kernel does not show, or has been renamed.

The kernel's SCSI target shows each of its files' paths in configfs, and the daemon waits for those. It shows only the path that it was given.

FUSE and OCFS2 have the count, and the daemon asks for it by the file's handle, so a rename, a restart or the holder's user changes nothing.

## Checked

A language model that wrote neither the code nor the argument checked it. The runs read the same without a look into the kernel's own structures, which the project may not take. A wait for every socket with a descriptor in its queue would never end.

## Cost

None.
