# Who keeps an image's lease

## The problem

A lease that named its image waited for a process that had it open for writing, but spared older processes, waiters, and everybody after a plain release.
Each exception let an image move under a writer ([K111](bugs/K111.md), [R100](bugs/R100.md), [R160](bugs/R160.md)), and telling the cases apart took fanotify, whose marks leaked ([K617](bugs/K617.md)).
The search also read only one table of descriptors ([K601](bugs/K601.md)).

## The choice

Everything that has the image open for writing counts, the holder too. A program must now close its image before a release or an offer.

| Way to find writers | Result |
| --- | --- |
| `/proc` and sysfs: each table of descriptors, shared mappings, rings' lists, loop devices | Kept. It works on every file system, and names the writer. It walks twice, as a descriptor can move during a walk. |
| A read lease (`F_SETLEASE`), which Linux refuses while a file has a writer | Kept, where it works. It is exact, sees a socket's queue, and spares the walk on a file system that has a block device. NFS, CephFS, SMB and GFS2 refuse it anyway. |
| Waiting for every socket that has descriptors in its queue | Dropped unbuilt. Each command of `tenure run` has such a socket for good. |
| Peeking into such a queue | Dropped unbuilt. It reads other programs' messages, and shows only the first with descriptors. |
| Looking a loop device's or a ring's path up only in the cache, and going by its last name otherwise | Built first, so as never to wait for a server. Shared file systems are rarely cached, which gave [S300](bugs/S300.md) and [S301](bugs/S301.md). |
| `LOOP_GET_STATUS64` for a loop device, and a full lookup for a ring, through a deputy | Kept. One that has no answer after 5 s counts as a writer. |
| Asking for the count by the image's path | Built first. It failed after a rename, and the daemon follows no user's path. It now opens the file by its handle. |
| Holding the file by `O_PATH` from the grant | Dropped unbuilt. It ends at a crash, and takes a path too. |
| Reading `i_writecount` with BPF | Linux allows it only under the GPL. |

## Cost

Medians of 40 rounds by a Python program, in three runs of each daemon by turns. The machine had 32 cores, a load of 90, 720 processes and 4,300 descriptors.

| A plain release of a file | 0.4.1 | Now |
| --- | --- | --- |
| With a count, as on ext4 | 0.9 to 1.5 ms | 1.4 to 1.8 ms |
| With none, as on NFS | 0.9 to 1.5 ms | 270 to 390 ms, for two walks |

Releases that are under way together share their walks. A grant no longer waits for the file's server in the daemon.
