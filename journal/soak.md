# What an hour of faults should prove

A 17-minute `chaos` run at 800 hosts held every promise, with 1,147 resets and 17 leases "lost" over a
restart. Nothing said whether those were right: a cluster that resets every host breaks no promise.

## A rule for resets

| Option | Verdict |
| --- | --- |
| Any reset within a fence time of a fault on that host | Under `chaos` that is nearly always true. It would have passed every reset below. |
| Believe the daemon's log, or its note of the reason | That is the product judging itself. |
| Work back from the reset to the renewal that was missed, and demand an outage over that time | Chosen. It needs only the timers and the lab's records of faults. |

`generate chaos --length 900` on 800 hosts had 1,845 resets: 1,769 by an outage and 76 by a hang. Its 10 lost leases
all ended in such resets. Of the 260 hosts that were reset within a fence time of a daemon's kill, 252 had it away
for over 25 s, and 8 had another fault too. So "lost" was no fault of resuming, and the report now counts those apart.
The first run's record was not kept, and its seed is unknown.

The rule was wrong twice. It ended a freeze at the next `started` record, which the lab writes while the old boot
still runs, and so flagged 17 resets. And its converse flagged three hosts whose outage moved between disks: a
renewal can reach a majority one disk at a time.

## What the trials found

Each trial was 21 minutes at 800 hosts. The limits, the workload and the seed stayed as they were.

**140 needless resets.** Every disk stalled for 24.4 s, and came back at 5,000 IOPS. Each host had sent a probe a second,
so a disk served 20,000 reads, for 4.3 s, before the renewals.

| Change | Needless resets |
| --- | --- |
| None | 140 |
| Probes back off to 4 s, and close in as the expiry nears | 1, and 1 in a replay of that stall |
| Also, verdicts wait for the backlog, and no read follows a write that was just acknowledged | 0 in three replays, with 0.5 s to spare |

One probe at a time would be simplest, but a disk that lost its answer would never be seen to return. With no limit on
the back-off, a story failed, as a host came back from lost answers too late for a request.
Two guesses at the last reset were wrong: a pile of area reads, and an abort for an overdue large read. A trace showed
about 12 requests in the queue, and no abort. Both hosts had posted verdicts just before.

The simulator's disks have no separate queue for small requests. There the same stall still reset about 350 hosts after
the first change, behind table reads that were already sent. No host can prevent that, so the timers' page says what the disks must do.

**Memory that stayed.** A daemon with six requests a second never paused, so its buffer pool kept 7 MiB from an overload.
All daemons grew by 400 KiB in four rounds. Each kept a batcher for every host that it had read, and its
transposed filters. Both were bounded by the host IDs, but they fill slowly, and pin scattered pages.

## Memory that crept

The first full hour failed on memory alone. What the daemons had in use was flat, and an old daemon's heap had about 15 KiB
more live blocks than a young one's. The growth was free space in pages that a small block pinned.

| Code | Growth of a daemon, in KiB (limit 256) |
| --- | --- |
| `f0be468` | 311 |
| Large buffers kept off the heap | 285 and 304 |
| Also, glibc's cache of freed blocks renewed before each trim | 162 and 148 |

We expected the first change to be enough, as it halved the heap's extent. Turning the cache off in half of the daemons
showed that it caused about half of the rest. Only an environment variable turns it off, so the daemon refills it
instead. That keeps it full from the start, which costs 150 KiB and accounts for part of the gain.

## Open: a slow disk that the majority needs

Seed 2 had 54 and 50 needless resets in two runs, and seed 1 with `fast` timers had 3. Each time one disk was stalled or empty, and a second ran at 2,000 IOPS
and 50 MiB/s, a twenty-fifth of its speed. The hosts kept that one full, so a small request waited about 2 s and no drain
check passed. A host with a failed write there could then not renew. No promise broke.

The first 140 s of seed 2 show it: keep those lines of the workload, run the lab, and then `scripts/soak resets`.

| Replay, one run each | Needless resets |
| --- | --- |
| As it is | 22 |
| One probe a second while the disk takes over 0.5 s | 21 |
| Hosts adopt no stalled drains | 19 |
| No brief acquires, handovers or elections after 85 s | 0, and the disk is mostly idle |

We first blamed the probes, as the reads tripled when the queue grew. But the cause is that requests which could wait are hardly shed.
A host backs off only after two slow table reads, and for at most 12 s, while most hosts ask only every 8 s. The next thing to try is a signal that
every host has at once, such as the delay of its small requests, and a rest that can be longer.

A replay of the `fast` case had the same queue with and without the limits on a rest (`6c85433`, `258028a`), so those are not the cause.

## The question for the release of 0.5.0

Does the soak pass at 800 hosts, on seed 1 and on a new seed, with 16 cores for each? The usual machine is full of other tests, so it runs on a borrowed one of 32 cores.

[Both failed](results/soak.md#at-66bfd809-on-two-seeds). The fixes of [F900](bugs/F900.md) and [F202](bugs/F202.md) came later, so a second question needs that machine: do the promises still hold at 800 hosts, on seed 1, and on seed 8 while disks change?
