# sanlock is compared at three times its default speed

A ratio against a peer's defaults flatters us. One sanlock 3.8.5 daemon on an ext4 file, one run each
on a busy machine:

| Setting | Lone acquire | Pairs a second, 100 clients | 150 leases |
| --- | --- | --- | --- |
| Defaults | 3.2 ms | 540 | 249 ms |
| Leases made with `direct init -n 3` | 1.6 ms | 1,166 | 113 ms |
| And glibc's mmap and trim thresholds raised | 1.0 ms | 1,700 | 74 ms |
| And 32 workers, not 8 | 1.3 ms | 1,578 | 93 ms |
| And 100 workers | 1.3 ms | 1,161 | 113 ms |
| 32 workers, with 4 KiB sectors | 1.7 ms | 1,267 | 83 ms |

We first passed the host count to `sanlock_write_resource`, and gained nothing: strace showed three
reads of 1 MiB as before, and the lease on disk still had room for every host. Only the command line's
`-n`, which its help does not list, took effect. The first read stays at 1 MiB even so.

We kept the third row.

## Trying to close the gaps

- Waking a disk's threads through one condition variable made the loop wait inside `notify_one`. A
  semaphore for each thread took a lone acquire from 0.67 to 0.57 ms, and stayed.
- Sending a grant before waking the threads for the next write, and skipping the daemon's last `recv`
  of each request, changed nothing that four alternating runs could show. Both were dropped.
