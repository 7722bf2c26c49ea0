# Whose writes are they?

[The wait for late writes](late-writes.md) ran `sync`, and a plain release skipped it. Both were faults. A Python `with` block that wrote one byte to a
stalled device freed its lease at once. And making it wait as things stood would have given every release a `sync` of the host.

`tenure run x -- true` was known to wait now and then. The guess was access times, and it was right: on ext4 with no journal, reading a file whose
access time is old adds 4 KiB to `write_bytes`. So the count can say that a process wrote nothing, and never that it wrote to its image.

## Options

All but the last two were dropped by reasoning.

| Option | Why not |
| --- | --- |
| BPF on `writeback_dirty_folio`, keyed by the holder's mark | Exact, and still the way to excuse a killed holder. But it runs at every page that the host dirties, needs a second compiler, and a daemon that may not load it needs all of the rest anyway. |
| `fsync` the holder's open files | `with open(...)` has closed its file by the release. |
| `cachestat` on each device | Linux 6.5, and it does not say whose the pages are. |
| `fsync` on each device | It sends a flush, so a stalled array would hold up everybody though nothing is dirty. `sync_file_range` sends nothing. |
| A device's count of requests in flight, to skip the search for AIO | It misses requests that are queued for a path. |
| `/bin/sync` with fewer things to do | It has no such option, so the daemon makes the calls itself after a `vfork`. |
| The time on the device's node | Built. |

Two facts made the search small. A filesystem that is mounted on this host cannot be read by another, so its cache is nobody's business unless the holder
mounted it. And every write to a block device, even through a mapping or a ring, sets the time on the node that it went through.

The second fails for a container's or a jail's nodes. So any holder that may have had those still waits for every device that is not mounted: one that was killed, or
that started another program. [G6f](bugs/G6f.md) narrows that to the lease's arrays.

## What it costs

These are medians, on 32 cores at a load of 33 to 47, with 3,000 idle threads and other tests writing to loop devices.

| ms | Before | After |
| --- | --- | --- |
| A release after writing nothing | 0.26 | 0.43, and 0.26 against 0.24 in a later pair of runs |
| After a synced write to a file, or a direct one to a device | 0.55 | 2.5, and 9 to 15 at a load of 115 |
| `tenure run` of a `dd` to a device | 297 | 187 |
| The same to a local file | 213 | 226 |

A release after any write now costs a look at every node in `/dev`, on another thread. The time of `tenure run` is [the search of every thread](killed-writers.md)
for AIO. A command skips it only if no device was written while it ran and no file server is mounted, which was not so on this machine.

## Mistakes

- A release waited for a device's count of writes in flight, which is 0 while multipath queues them. On a SAN the lease moved first. A holder that has a ring or an
  AIO context now waits for a read of the device too.
- Without fusectl, FUSE in another namespace passed for NFS, and gave every writer a `sync`. That also hid a missing defence from its test.
- The thread that waits in `vfork` shows as `D`, so `tenure restart` took it for a stuck request and refused. It now has a name that the check knows.
- The first plan was to put off the whole request until the writes had ended. A later request would then have been taken as proof that the earlier was done, after a restart.
  The grant is marked as ending instead, with a note of whether it is to be offered.
