# 2,000 real hosts

## The question

Do 2,000 real daemons with 300,000 leases join, grant 1,000 leases a second and fail over as the simulator says?
The simulator has no processors and no TCP. One 32-core machine cannot tell either: a host takes about 16 threads, and a lab of 2,000 ran out of its 32,768 process IDs.

The smallest cluster that should do is 12 virtual machines: a hub, one for each array, and eight with 250 hosts each.
It did not: with 62 hosts to a core, the hosts' processors were full. The other runs had 20 machines of 8 cores for the hosts.

## Method

[The lab on many machines](../docs/dev/machines.md) played the `fleet-` rows of `scripts/bench`, with default timers, seed 1 and wills of 512 KiB. Each array was a stand-in with the usual limits and `--no-sync`, on 8 cores of its own.
The machines were virtual, and their processors differed by up to a factor of 2. Their network was tunnelled: a round trip took about 2 ms, and an array gave about 750 MiB/s.
`strace` recorded the requests of 40 daemons, which slowed those. Every figure is of one run. **No host was reset, and every promise held, in all of them.**

## What they found

| Row | Commit | Result | Target |
| --- | --- | --- | --- |
| `fleet-boot`, on 32 cores | `fd67b2ab`, with the joins | The last join after 52.9 s | 20 s |
| `fleet-starts`, on 32 cores | The same | 215,001 of the 300,000 leases were taken in time, and a fifth of the acquires. With more time to settle, the p50 was still 5 s. | |
| `fleet-starts` | `bfae0698` | 1,000 a second for 15 s: p50 13 ms, p99 79 ms, and 118 KiB each with the idle traffic | 50 ms; 100 KiB |
| `fleet-storm` | `bfae0698` | 38.26 s, with 1,999 racers | 39.1 s |
| `fleet-half` | `bfae0698` | 62.05 s | 58.1 s |
| `fleet-boot` | `c2f95167` | 15.2 s | 20 s |
| `fleet-cold-start` | `c2f95167` | 43.6 s | 20 s |

- **Every real joiner audited every ID,** though the simulator's did not. A daemon also reads its cordon, whose blank sector made that read count for nothing. `d821c01a` mended it.
- **Slow hosts keep notes stale.** A note is stale from its flag until its writer has read the pages, so starved hosts made every other host's ballots dearer, and the load did not clear.
- **A cold start mostly reads pages, and whole rows of flags and notes again.** It ended with 45,000 small reads a second of pulses, records and notices, as hosts looked into peers that seemed late.
