# Searching the cache

[Flags and notes](flags-and-notes.md) is the design. This is what building its search changed, and what each change gained.

Figures are from `scripts/bench-ballots`, which runs the simulator with arrays at 0.5 ms, 50,000 IOPS and 1,000 MiB/s. Each is one run, with seed 1 unless it says otherwise.
Requests and KiB are for one array, and include the release, which comes 10 ms after the grant. Processors cost nothing there.

## What the table read also did

| It | Now |
| --- | --- |
| Refreshed every filter | A bid has a `Sight`, and heeds only its suspects' filters. |
| Gave the floor and the clock | Notes' and pages' floors go into the roster's. Pulses set the clock. |
| Read the marks, for stale or replaced disks | The head lies beside the marks, so each search still reads them. |
| Read the verdicts | Each suspect's notice is read with its record. The whole board is read when the table's flag is new, for wills, and otherwise by the lookouts. So a host that a lying disk has got a verdict learns that some seconds later than a ballot would have told it. |
| Read every disk that keeps up, against snapshots and silent losses | So does each read of a search. A flag must stand on all of them, and not only on a majority. |
| Cleared up hidden records | They are always suspects. |
| Showed who waits or watches | Notes do, and no record is read for that. |

The model searches each disk apart. The code makes each step one quorum read, and reads a group's pages from every disk if any has it stale. That reuses all the rules on slow, silent and far disks.

## Results

| | The table (`3a77d85b`) | The cache (about `ae5fc4c9`) |
| --- | --- | --- |
| **800 hosts, 75 leases each** | | |
| A lone acquire, p50 | 2.6 ms | 1.4 ms, which is two round trips |
| A handover, p50 and p99 | 5.1 and 5.9 ms | 4.0 and 6.0 ms |
| One array 40 ms away, p50 | 2.5 ms | 1.4 ms |
| From 2 s after one falls silent, p99 | 2.7 ms | 2.0 ms |
| A batch of 150 | 6.1 ms | 25 ms |
| A cold start | 0.9 s | 1.2 s |
| **200 hosts, 1,000 each, 3,000 acquires a second** | | |
| p99 | 3,190 ms | 5.4 ms |
| Read for each | 172 KiB | 65 KiB |
| **1,000 hosts, 149,000 uneven leases** | | |
| 3,000 a second, p99 | | 7.9 ms, and 67 KiB each |
| A batch of 150, p50 and p99 | | 30 and 35 ms |
| A cold start | | 12 s |
| **1,000 hosts, 5,000 leases, 3,000 a second** | | |
| Usual waits after three times that for 10 s | | 15 s |
| After a stall of 30 s | | **Not within the 22 s that were run** |

Each rate ran for 4 s. The dense and recovery rows are of `ac8f053d`. **No run of 2,000 hosts was completed.** Their ballots read 21 KiB more, and their arrays have less to spare.

A presenter takes six round trips: the claim, the search, the giver's record, its entry beside the record again, what it takes, and a roll call.

## Each change

| Change | Case | Before | After |
| --- | --- | --- | --- |
| An idle host's window has room for a whole claim. It had two requests. | A lone acquire, p50 | 1.9 ms, which is three round trips | 1.4 ms |
| A note says which roles it has, as three keys tripled its false matches. With it came grants and releases that write no area. | 200 hosts with 1,000 each, 3,000 a second, p99 | 4,280 ms | 2,690 ms |
| Claims wait out a crowd, and in one, flags follow their pages. | The same | 2,690 ms | 70 ms |
| No look for waiters in old records, whose full filters sent each acquire to three pages. With it came releases that write no page in a crowd. | The same | 70 ms, 5.5 reads | 5.4 ms, 4.4 reads |
| Those two, and a crowd is three stale groups instead of five. | 1,000 hosts, recovery from an overload | 21 s | 15 s |

The changes that share a row were not measured apart.

## Pacing a crowd

The design narrowed each host's window of rows, and rested between rows. Without the rests (`16aeb3fe`), 800 hosts never caught up after an overload. With them, the cost model took 23 s.

A lone acquire costs an array 260 µs, and one of a batch about 150. At 3,000 a second the first leaves a tenth to spare, so a backlog clears only in batches, and a narrow window breaks those up.
So a host now keeps all its claims back until a sample of one row's cells shows room, and then sends them together. It has no claim open meanwhile. Handovers and takeovers do not wait.

It goes by stale cells, and not by the disks' delay alone, which guests can cause. Its patience is 12 to 24 s. With half that, queues grew to over a second as it ran out after a stall.

## What it costs

- **More requests:** twelve for an acquire and its release, against eight or nine. On arrays of 900 IOPS, 150 hosts failed over in 42.0 to 42.6 s with the cache, where the story allows under 42.
  So it starts above 256 open IDs and not 192. That is near where a table costs an array as much.
- **Hot leases:** ten racers on 200 hosts, in groups of two, read 7 tables' worth for each grant, where the story allows 4.5.
- **A slot that outlasts its release** costs each later ballot for that name a round trip, until the row next changes.

## Wrong guesses

- **A bid could list its suspects again from its sight.** After an audit it cannot: see [X10](bugs/X10.md).
- **A writer need not know of waiters.** A seed showed a host that kept asking again starve them. It now glances at the line if its last search saw any.
- **The table is the answer to slow disks.** In a large fleet a crowd makes them slow, and tables then keep them so. Above 1,280 IDs a ballot keeps to the cache.
