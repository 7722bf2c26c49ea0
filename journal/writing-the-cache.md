# Writing the cache

[Flags and notes](flags-and-notes.md) is the design. This is what building its writes changed: those of one acquire, of a batch, and of a cold start.

Figures are from the simulator, with arrays at 0.5 ms, 50,000 IOPS and 1,000 MiB/s, and names of 40 bytes. Each is one run, with seed 1. Requests are for one array.

## The writes of an acquire

As first built, an acquire and its release took ten writes and four reads. The design wanted eleven requests, by writing only a sector for the grant and only a page for the release.

That was not built. Ballots by the table, status and the caches of areas all believe what the record names, so they would name a holder whose release had returned. Promises C9 and Q5 forbid that.
A record that followed within a second would also give back most of the gain.

So it is the area that lags, and never the record. The record's filter already says that a claim has become a holding, or that a holding has gone. The writer applies the reader's rule to the old stripe, and writes a new one unless that gives just the ledger.
`Publisher.SaysJustWhatTheLedgerHasHoweverFullItsFilter` tries that on random histories.

| 800 hosts with 75 leases each, 3,000 acquires a second | Writes for each | p50 | p99 |
| --- | --: | --: | --: |
| Record, stripe and page | 10.2 | 2.1 ms | 46 ms |
| No stripe for a grant or a release | 8.3 | 1.4 ms | 9.6 ms |

That makes twelve requests, beside pulses and read-backs. It is eleven [in a crowd](searching-the-cache.md), where a release writes no page. A host whose filter is full still writes the stripe of a release.
The cost is that `tenure dump` can show a claim that has been granted, or a holding that has gone.

## 60,000 leases on 800 hosts

| | Asked as the hosts join | Asked 8 s later | Asked over 1 s |
| --- | --: | --: | --: |
| The table (`7833c442`) | 0.87 s | | |
| Calls | 3.1 s | 3.4 s | 1.8 s |
| **A large batch goes unpaged** | 1.0 s | 1.4 s | 0.5 s |
| The same, with all that follows (`f6d7e034`) | 1.3 s | | |

Calls miss the promised 3 s. So a batch of 24 rows does without pages, if at most 1,280 IDs are open and its host has under 128 entries. The host takes them up 2 to 6 s later.

After a power loss, when each grant also writes a receipt, 99.5% were granted within 3 s and the rest within 4. Those were counted by whole seconds.

At random times, nearly every host then swept alone, which took 100,000 writes. With each group on a turn of the generation clock, it takes 39,000.

Until then every ballot reads the table. 2,000 acquires a second that began in those seconds had a p50 of 1.4 s, and had not caught up 12 s later. That was before claims waited out a crowd, and has not been run since.

## A cold start by calls

The case is half the fleet: 149,200 leases on 1,000 hosts, unevenly spread. Other work changed the search and the joins between these runs, so the rows show an order more than each change's own gain.

| Change | What it was for | Granted after 10 s |
| --- | --- | --: |
| None | | 70% |
| Sweeps are urgent, and callers wait for other groups' replies. A disk is a lone laggard only if the others are twice as quick. The first batches wait for the voucher. | A sweeper got no more of a busy array than each host that waited for it. 27,000 claims had stood aside, and written their pages twice. | 66% |
| Callers only poll while a crowd keeps the array busy. A large batch reads its own group's records. Groups sweep on a beat of 1 s. | A batch's own names match its group's note in every row, which the cost model had missed: 1.5 MiB of pages, or the table and 200 areas. Batches that trickled in made 146 sweeps a second, and with the beat 20 to 40. | 97% |
| No wait for other groups' replies while they sweep on the beat | Hosts took the long wait on an idle array for a stuck read, and withdrew. | All, in 9.4 s |
| A caller polls on the beat even if it has only just called. | A late caller made its group miss the beat. The others gave up, and swept over each other. | All, in 8.2 s, against 8.8 just before |

What is left is stale cells. A large batch still reads 20 to 70 groups' pages, since a sweep is slow once searches fill the array.
Polling one row until its notes had landed, before reading all rows again, gained nothing: 8.8 s either way, at `96013838`. So the last row above may be chance.

The whole fleet missed its 20 s, and needed [more changes](fleet-cold-start.md).

A lone batch of 150 on 1,000 hosts takes 27 ms.

## What of the filter can go

Nothing. Small fleets, unpaged hosts and ballots without a voucher read the table. A suspect's filter clears it with no read of its area, and a lagging area needs it too.
`FilterIndex` only saves processor time in the table's ballots, of which the cold start of 800 hosts is one.

## Wrong guesses

- **A slow disk is a reason to go unpaged.** A crowd makes disks slow, and unpaged hosts then keep them so. Hosts now give up their pages after 30 s with no prompt answer, or for a large batch in a fleet whose table is cheap.
- **A disk that catches up needs only the pages.** See [T334](bugs/T334.md).
