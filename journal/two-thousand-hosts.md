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
| `fleet-storm` | `fa283b1c` | 38.22 s | 39.1 s |
| `fleet-40` | `fa283b1c` | 40.47 s, with three standbys for each host | 41.1 s |
| `fleet-five-minutes` | `fa283b1c` | It collapsed: p50 9.7 s, and 73,408 of 300,235 acquires had no answer | 50 ms |

- **Every real joiner audited every ID,** though the simulator's did not. A daemon also reads its cordon, whose blank sector made that read count for nothing. `d821c01a` mended it.
- **Slow hosts keep notes stale.** A note is stale from its flag until its writer has read the pages, so starved hosts made every other host's ballots dearer, and the load did not clear.
- **A cold start mostly reads pages, and whole rows of flags and notes again.** It ended with 45,000 small reads a second of pulses, records and notices, as hosts looked into peers that seemed late.

## The second question

The simulator has neither those small reads nor the collapse. The traces show one cause, [Z90](bugs/Z90.md). With that mended, does the fleet keep up for five minutes, and clear an overload? If not, what else do real daemons read?

| Row | Commit | Result | What the traces showed |
| --- | --- | --- | --- |
| Two boots | `462efb08`, with Z90's first fix | One gave up with hosts unjoined after 100 s, and one took 130 s | One disk was late, so every host audited: [Z91](bugs/Z91.md) |
| `fleet-cold-start` | The same | 34.8 s | No small reads at the end |
| `fleet-cold-start` | `a685205a` | 52.7 s | Every host surveyed all pulses at once: [Z92](bugs/Z92.md). Z90's fix failed where two disks were read again together. |
| `fleet-five-minutes` | `a685205a` | All 300,235 granted: p50 16 ms, p99 7.3 s | Taking the 300,000 leases overran the first 17 s, and 4,055 were refused as unavailable. That load cleared. |
| `fleet-starts` | `ba72c205` | p50 19 ms, p99 138 ms | The 300,000 leases, asked for over 20 s, were all held after 26 s |
| A boot | `ba72c205` | A few hosts in 100 had not joined 100 s after the rest | Z91's fix made them put off their first audit: [Z94](bugs/Z94.md) |
| `fleet-cold-start` | `f29adb4e` | 13.6 s | Not traced |

Three of those four bugs have one shape. Work that any one host can do for all, or that is cheap once, was done by every host at once because the disks were slow. The simulator's disks are never slow unevenly unless a workload says so.

**Wrong guess:** that the collapse came from claims that lose patience, or that all go in as an outage ends. `0b564b1c` has a patience that grows with the fleet, and turns for backlogs.
Neither helped after a simulated 30 s stall at 1,000 acquires a second: on arrays of 560 MiB/s and 2 ms, the backlog was not clearing 12 to 24 s later. Hosts were holding back their own reads from disks that they took for slow, which keeps notes stale. That is part of [X11](bugs/X11.md).
