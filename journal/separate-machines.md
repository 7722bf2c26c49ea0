# What separate machines showed

The runs were on the 14 virtual machines of [results/machines.md](results/machines.md). No promise broke in any.
Four things did badly there that had done well on one machine.

## TCP outlasts a partition

A partition of 14.5 s reset 682 of 800 hosts. Both ends double their wait after each lost packet, so a
connection stayed silent for up to as long again. The stand-in's cuts hold requests above TCP, and could
not show that. The fix is the [cut watch](../docs/reference/disks.md#connections). The records of those first runs are
lost, so that figure is from memory.

With `fast`, 16 s still resets some hosts: 8 then, and 16 and 21 of 720 since. A renewal that was sent into the cut must
be aborted and drained before it is sent again, and the drain takes all of the 2 s that are left. Capping our
side's back-off would not help, by our reading of TCP: when only answers are lost, it is the server that waits.
So the limit for a cut is 15 s, a second under that for a stall.

## Churn takes 12 ms, where one machine takes 2.6

| Guess | Measurement | Verdict |
| --- | --- | --- |
| Queues, or too few processors | A lone acquire took 11.4 ms, and one under churn 12.6. The machines looked at, all three disks' and one with hosts, were about half idle. | Wrong |
| The disks' sync | `fdatasync` took 0.11 to 0.16 ms. | Wrong |
| BBR's pacing | A table over bare TCP took 8.7 ms with BBR, and with Reno. | Wrong |
| A cold congestion window | After 0.5 s of idleness it took 1 ms longer. | A small part |
| The table's bytes on the wire | Over bare TCP it took 2.4 ms between some pairs of machines, and about 8 between the others. | Right |

The machines fell into two groups, with a slow path between them. Hosts whose group had two disks took 5.7 ms
for a lone acquire, and the others 11 to 13.

**What was ours.** A host with one near disk and two far ones always had its second answer more than twice as late as
its first. So it [hedged](hedging.md), and read a third table that came no sooner. A cluster stretched over three
sites would do that on every ballot. A read now gets 8 µs more for each sector before it is hedged. In alternate runs:

| Acquires a second | | Tables read for each | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 1,000, twice | Before | 2.55, 2.43 | 12.8, 12.5 | 35.8, 35.6 |
| | After | 2.04, 2.10 | 12.1, 12.2 | 28.6, 28.3 |
| 1,500 | Before | 2.54 | 15.6 | 72.5 |
| | After | 2.09 | 14.4 | 61.9 |

In the simulator, the p99 with a healthy, paused or slow disk moved by at most 0.1 ms. At 2,000 a second it fell
from 801 ms to 227.

**What we did not build.** These were timed over bare TCP, at p50:

| Way to read a table from a majority | Two far disks, ms | Two near disks, ms | Why not |
| --- | --- | --- | --- |
| All of it from the first two to answer | 8.2 to 8.9 | 2.7 to 2.9 | It is what we do. |
| Two thirds from each of three | 6.0 to 6.7 | 6.1 to 6.3 | It waits for the slowest disk, and saves nothing where a host's own link is the limit. |
| Half on each of two connections to a disk | 5.0 on three machines, 8.1 to 8.9 on four | 2.4 to 2.9 | It seems to depend on how the tunnels spread connections, and doubles what must be aborted and drained. |

The table cannot shrink by more than a quarter, because a host's record is one sector and a quarter of the IDs
are spare. Only [the rival design](rival-fast-mutex.md) reads less.

## Stragglers after a stall

When a stall ends, every host ballots at once. On this network that burst lasts about a second, which is long
enough for hosts to take it for an overload and rest for up to 18 s. One run each of the `stall` row, whose stall is 25 s:

| Rest | Slowest grant, s | Slowest of those asked afterwards, s |
| --- | --- | --- |
| 40 times the queueing | 39.4 | 16.9 |
| No longer than the last two large reads took | 40.7 | 15.4 |
| No longer than twice the quicker of them | 26.5 | 2.2 |
| And no longer than twice the time between their ends | 26.5 | 1.7 |

The second rule cured cold starts, but counted the stall itself as overload. The last came from the story for
the third, which still failed: its host had two reads in the same stall.

## Audits come all at once

This one is not fixed. When a disk returns, 800 hosts read 1.3 GiB from every disk, and start within a second. In one return
of ten, 42 calls were refused over 15 s: the returning disk was not yet audited, and a healthy one did not answer.
That machine's tunnel had dropped the most packets, so we think that TCP was backing off at the server, where the cut watch
cannot see it. We have no packet trace.

A patch spread the audits over 8 s, at 200 MiB/s, unless the host had no majority. Five returns each:

| | Calls refused | p99 in the 20 s after each, ms | Peak read from a disk, MiB/s |
| --- | --- | --- | --- |
| `d296982` | 0 | 66 to 330 | 850 |
| Spread | 0 | 31 to 39 | 236 |

The refusals did not recur either way, so it is not shown to cure them. And an audit needs every disk, so a second disk that
fails in those 8 s, where it is now 1 s, costs a fence time. We left it out.

## Joins

The slowest of 500 joins took 4.5 to 5.9 s in four runs, against under 3 on one machine. They read 1 GiB from each disk,
which took 3 s here. We did not look further.
