# Direct I/O uses threads, not native AIO

A stalled disk must not block the loop that renews on the others. We expected threads to cost tens of
microseconds a request, so we timed three ways, from the loop's request to its wake-up. These are
medians of 1,500 requests to an ext4 file on a virtio disk, in the middle one of three runs:

| | Durable write of 512 B | Read of 8 KiB | Read of 512 KiB |
| --- | --- | --- | --- |
| `io_submit` on the loop | 87 µs | 41 µs | 167 µs |
| `io_submit` on a thread | 89 µs | 41 µs | 170 µs |
| `pread` and `pwrite` on a thread | 85 µs | 44 µs | 171 µs |

They are alike. (That loop kept one request in flight, and a daemon's wake-ups cost more.) But with
the file system frozen for 2 s, `io_submit` blocked for 2,002 ms, so AIO needs a thread for each disk
anyway, as do `open` and `close`. It would then only add a context for each disk, out of a machine's
65,536 events. Plain threads are simpler. At eight a disk, 800 daemons on three disks need at most
19,200 of the 32,768 process IDs, and 2,400 when idle.

Reads first went through an aligned copy. Aligning the protocol's large buffers took 512 KiB from
about 290 to 240 µs. The first such allocator freed every block twice: clang 19 runs both sides of a
`?:` between two calls of `operator delete`.

## Sectors of 4 KiB

Giving every sector 4 KiB on every disk would need no mark, but would make the table of 800 hosts
over 4 MiB, and rule out reading without a copy. Going by each host's geometry would let two hosts
map one disk differently. So wide slots carry a mark. 512e disks get narrow ones: the drive keeps
writers of a physical sector apart, and what a power loss tears shows in the checksums.
