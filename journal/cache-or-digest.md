# The cache against a digest, on real processes

## The question

One ballot path should serve every size. In a *digest*, any one host, the clerk, reads each changed record and writes all the notes, so there are no pages, rows or calls.
A prototype beat the cache in the simulator. To replace the cache it must give 2,000 real hosts a p99 under 20 ms at 1,000 acquires a second, and be no worse on sick arrays.

## The race

2,000 hosts took 300,000 leases, and then asked for 1,000 new names a second, on one virtual machine of 32 cores. The prototype ran once, and the cache three times. No host was reset, and every promise held.

| | The cache | The digest |
| --- | --- | --- |
| Taking the leases, 150 to a call: p50; worst | 2.4 s; 8.0 to 9.4 s. With counting on, 11 s; 26 s. | **68 ms; 2.1 s** |
| A calm: p50; p99 | **4.7 ms; 11.5 ms**, over 75 s | 16 ms; about 32 ms |
| Requests a second to each array | 19,500 | **17,000** |
| An array slows: the p99 is usual after | 5 s | **3 s** |
| It heals | **2 s** | 5 s |
| An array stalls | 4 s | 4 s |
| It serves again | **2 s**, and then up to 170 ms for 8 s | 13 s |
| An array restarts | 18 s | Over 18 s |

Both restarts were slow for one reason, which is [now mended](second-look.md).

**The prototype fails the gate.** At this rate it is always in a crowd, where a claim waits for two of the clerk's passes, and its typical wait is three times the cache's. It has no rule yet for a disk that returns.
It does win the cold start, whose target of 3 s the cache cannot meet. Its code is [a patch](results/digest.patch) to `35ae5a38`.

## The cache at 800 hosts

On disks that were formatted for 2,000, one run each. That machine lost up to half its processors to its neighbours, so the waits are too long.

| | The table | The cache |
| --- | --- | --- |
| 1,000 a second: p50; MiB a second | 7.4 ms; 560 | 5.4 to 12 ms; 93 |
| 3,000 a second | Past the arrays' 1,000 MiB/s | 40,000 requests a second, and full processors: p99 4 s |
| 150 to a call, p50 | 31 ms | 2.3 s |

## The cache against the table, on sick arrays

The cache may be the default at every size once no sick row is worse for it. These are the rows of `scripts/bench --sim sick`, at 800 hosts with queues in order of arrival, and the cache forced on above 256 IDs.
Each is one run, with [the census](census.md). No host was reset.

| Failover, s | The table | The cache | Limit |
| --- | --: | --: | --: |
| `narrow` | 38.4 | 38.3 | 41.0 |
| `one-slow` | 43.2 | 43.6 | 52.3 |
| `one-narrow` | 43.0 | 42.9 | 60 |
| `slow-writes` | 55.8 | **49.7** | 86 |
| `two-slow` | **46.4** | 59.2 | 56 |
| `one-away` | **48.2** | 50.7 | 48.8 |
| `narrow-restart` | **38.1** | 46.0 | 60 |
| `slow-then-away` | 79.2 | 79.0 | 60 |
| `flapping` | **64.5** | 85.2 | 60 |

**The cache fails that gate too,** on four rows of nine, and the other rows were not run. So clusters of up to 960 hosts keep the table, and there is no step that moves a running cluster to the cache.
One path for all would now cost a failover of up to 20 s more on sick arrays, to save bytes on healthy ones.

## What limits both

**Processors.** 2,000 hosts at 1,000 a second keep 14 to 17 of the 32 busy. One cold start with the cache, on a machine that had lost cores, fed on itself: 15,232 of 300,000 leases were granted in a minute. Real hosts do not share their processors, but the lab's do.

A profile of 40 daemons, with bare names:

| Share | Of what |
| --: | --- |
| About 35% | The checks on a holder: a process and a thread for each release, and reads of mounts and devices |
| 11% | NBD's system calls |
| 8% | `malloc` and `free` |
| 4% | The scheduler and the clock |

The rest is flat. Waits and coroutine frames with no allocation could gain at most 8%, so that was not built.

## What to try

- A large batch is the cache's weak case, and the digest's strong one. A call waits for a beat of 1 s, and a sweep then waits behind the searches.
- The digest in a calm reads the stale groups itself, and takes two round trips. At 2,000 hosts more than six groups are nearly always stale, so smaller groups or a quicker pass would have to come first.
