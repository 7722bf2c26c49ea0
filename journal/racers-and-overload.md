# Racers, and an overload that fails gently

Two things made the whole fleet wait. When every host asked for a dead one's 150 leases, the other acquires had a p99 of seconds. And with the cache, an overload stopped all grants, and the failover too ([X11](bugs/X11.md)).

The causes came from a count of each array's time by region and second, in the simulator. Its figures here are single runs. Three sizes were used:

| Name | Hosts and leases | Arrays | Other acquires a second |
| --- | --- | --- | --- |
| Table | 800; 120,000 | The usual | 1,000, which take 84% of the arrays |
| Cache | 1,000; 60,000, and 1,000 on the densest | 25,000 IOPS, 350 MiB/s | 500, which with the pulses take 42% |
| X11 | 1,000; 150 | 6,250 IOPS, 42 MiB/s | 1,250, of which about 170 fit |

2,000 simulated hosts took 8 minutes only to boot. Smaller models mislead about the cache: its rows do not shrink, so they have too few stale cells.

## The racers

**The limit.** A racer must find one holder, which is three requests with the cache, and make sure of it, which is five. It then needs the verdict, and each winner's entry once if its refusal is to name that host.
At 2,000 hosts that is 0.15 s of each array at the start, and 2 s for the winners. Only the verdict is urgent. So the rest can stay below a fifth of the arrays.

Cells are the others' p99 in the worst second of the period, in ms.

| Period | Cause | Change | Table | Cache |
| --- | --- | --- | --- | --- |
| Asking | With the cache, each racer sampled four names, read the table, and then read the pages of every dense host in every row. The arrays were full for over 10 s. | The first name goes alone. If its holder's filter has most of the batch, the rest ask that host. The table, which only the ranks need, is read within 25 s. | No effect | Over 10 s of full arrays, to 2,174 |
| | All made sure of the holder in one moment, and the first in rank all stood in line. With the cache, that burst made hosts hold their claims back for up to 2 s. | Each waits on the holder's filter for its turn, of 2 ms for each ID. | 131 and 313, to 16 | 2,174 to 96 |
| Waiting | Polls of a host that had stopped took 5% of the arrays. | Its record is read once a second, and its pulse likewise. | 5% to 2% | The same |
| Takeover | The winners' ballots all came within one poll of the board. | They spread over 300 ms of the drain check. | 202 to 110 and 158 | 641 to 19 and 23 |
| Losing | Each ballot of a loser showed it every winner's new record, and it read those areas again: 30% of the arrays. | While a winner's filter still shows the lease, its area is read only by turns, four a second. | 776 to 57 | 75 to 42 |
| Refusals | Each loser read 16 winners' pulses, to say whether they were late. | With more than 16 to read, it reads none. | 453 to 87 | 1,578 to 575 |
| | The second to sixteenth in rank had seen their winners before the drain ended, and had to check each as the wait ended. | They look again 5 to 10 s after the race. | 87 to 56 | 575 to 8 |

The changes for waiting, the takeover, losing and the pulses went in together. Each acts in its own period, so the rows tell them apart. The failover took 38.22 s before and after by the table, and 38.24 s by the cache.

### On real processes

`racers` and `fleet-racers`, on one machine of 32 cores. Cells are the others' p99 in ms, in each of three runs. The two builds of each size ran by turns. No host was reset, and every promise held.

| Build | The first 5 s | Waiting | The takeover's 5 s | Losing | The 2 s of the refusals | Failover, s |
| --- | --- | --- | --- | --- | --- | --- |
| 800 hosts, 0.4.1 | 342, 231, 126 | 34, 24, 24 | 147, 159, 154 | 1,256, 975, 1,081 | 1,383, 1,259, 1,423 | 38.26, 38.25, 38.27 |
| With the changes above | 49, 43, 41 | 23, 23, 23 | 97, 141, 124 | 49, 41, 35 | 136, 142, 132 | 38.36, 38.27, 38.25 |
| 2,000 hosts, with them | 274, 233, 225 | 13, 47, 17 | 249, 1,129, 604 | 4,278, open, 212 | 1,529, open, 463 | 37.93, 38.47, 38.42 |
| And losers keep out of a queue | 254, 235, 341 | 20, 14, 14 | 509, 481, 490 | 254, 76, 63 | 520, 457, 397 | 38.49, 38.52, 38.56 |

0.4.1's lab cannot start 2,000 hosts, so [its protocol's figures](where-the-time-goes.md#the-table) are from another day: 2.7 to 10.6 s in the first 5 s, and 191 to 240 ms at the takeover.
Three earlier runs of the third row had 197 to 363 ms at the takeover, and failovers of 38.23 to 38.33 s. So that period is no better than it was, and may be worse.

**The requests that were open at the end** came back in three runs of nine. The losers' reads filled the processors, which a host cannot tell from a queue at the disks. Claims then held back for up to 10 s, and those reads did not.
Now a loser puts them off while its disks take over 10 ms, for up to 20 s. If its wait ends first, it is told that the lease was changing hands. It used to be told that the dead host held it.

**The target of 100 ms is missed** in three moments at 2,000 hosts, and in the last two at 800: as all ask, as all hear the verdict, and as all are refused. A daemon spends about 6 ms on 150 requests, with no function over 4% of that.
On one machine, 2,000 of those are 13 s of processor in one moment, and the lab's clients are themselves up to 245 ms late. Hosts with their own processors would not share that.
But the one simulated run of 2,000 hosts, which was cut short, also had full arrays for the first 3 s, mostly with reads of pages. That was not traced, and 1,000 hosts do not show it.

**What it costs.**

- In a fleet of 64 or more, a batch of waiters hears of a release within 0.25 s during its turn, where a young holder was polled every 30 ms. The turn is up to 5 s at 2,000 hosts, and at most a quarter of the wait.
- A batch of free names takes one more round trip with the cache.
- A loser among many may learn 56 s late of what a winner's filter hides: a release by a host whose filter is full, or a holder that ended with writes in flight. The first four in rank learn as before.
- A batch of refusals that names over 16 hosts says of none that it is late.

**A bug on the way.** Each bid of a batch slept until the host's turn on its own timer, and so woke alone. None then saw a crowd, and all 150 claimed. They now wait for each other, and ask the holder directly.

## Overload

**The table needed nothing.** 200 hosts on arrays of that size took 1,000 a second for 50 s, which is 3.3 times what they serve with the usual waits. All were granted, with a p50 of 1.4 s, as one write and one read serve all of a host's claims.
The failover took 39.1 s. Waits were as usual 2 s afterwards if the losers had gone, and otherwise within 10 s.

`tripled` ran once on 800 real hosts, with 3,600 a second for a minute. 2,910 a second were granted, the failover took 44.6 s, and the p99 from 5 s afterwards was 20 ms.
Its waits are 2 s, and the slowest answers took 14 s: by the table a request is not refused early.

**With the cache,** hosts already held their claims back while a sample of one row showed a crowd. That failed in three ways:

- A claim shows in the cells only after two round trips. In a queue of a second, every host found them fresh in that time.
- After 12 to 24 s a host went on regardless, with its whole backlog. On X11's arrays that alone is more than they can serve.
- The backlog was 25 s of requests, so the overload outlasted its cause by that long.

Now a host that has met other claims joins a queue of over 60 ms only by chance: 20 ms divided by the delay. The sample is its own measure of that delay, so the feedback has no lag. Its rests grow with the delay, to 3 s.
A request that is still held back as its wait ends is refused, and has cost the disks nothing.

| Work | Before | After |
| --- | --- | --- |
| X11: the last lease | None moved in 68 s | 40.0 s |
| X11: grants a second, until the takeover | 2 | About 130 |
| 1,000 hosts on 12,500 IOPS, which serve about 680 a second. 2,100 come for 20 s, with no wait: grants a second | 550 to 1,040 | 720 to 900 |
| Their p99 | 25 s | 4 to 6 s |
| The p99 from 4 to 8 s after it | 8.1 s | 196 ms, and then 2 ms |
| `fleet-tripled`: 9,000 a second for a minute at 2,000 hosts | Not run | 3,552 granted a second, and a p99 of 3.3 ms from 5 s after. The failover took 46.7 s, which **misses** 45 s, and was not traced. Waits of 2 s were answered in 2.0 s at the p50, and 8.5 s at the p99. |
| The story, with 100 hosts: of 30 requests 5 s after it, those granted at once | 6 without the refusals; 25 without the chance | 30 |

### Options

| Option | Verdict |
| --- | --- |
| A rate for each host, which pulses' delays raise and lower | Not built. A pulse is a second old, and the queue fills in a hundredth of that. |
| Only a few claims in each turn | Not built. A large batch is the cache's cheapest work. |
| The chance squared, or a threshold of 10 ms | No difference on a model of 200 hosts: 358 grants against 342, and 280 against 278 |
| The chance from a delay of 20 ms on | It was built first, and the figures above are its. But arrays that are three quarters full have such queues, and one draw of `Crowds.ClearSoonAfterAnOverload` waited 203 ms, 12 s after the overload. |
| No limit to a host's patience | Damaged flags could then hold it back for good. It is a minute longer, and the chance still applies. |
| Refusing every request with no wait after 2 s | A lone one would be refused in a fleet's cold start. It goes only once a request that is 2 s younger has come. |

### What it costs

- No host can tell its fleet's queue from one that guests cause. If all arrays become slower by over 60 ms but have room, a fleet with the cache keeps only about 20 claims under way, where it kept 100.
  That ends as hosts get used to the new latency, which may double each minute: 7 minutes for 100 ms. Takeovers and handovers are not held back.
- Work that does not give way starves the claims. On X11's arrays the losers' reads take 25 s, and 2 grants a second get through meanwhile.
- A step of a call for an image, or for all or none, is not refused early, as it does not know that call's wait.

## Hot leases

The target is a p99 of 100 ms from a release to the next grant. `hot` has 515 ms, and it is **missed**. The arrays are full, and no pacing can empty them:

| For each request | µs of each array, which has 1,000 |
| --- | --: |
| The ballot's table, from every disk | 540 |
| A glance at the line, from one disk | 180 |
| Four versions of the record and the area | 140 |
| The fleet's pulses | 35 |
| Waiters' areas, and polls | 175 |

The first four rows are 90% with no waiter ever polled. A model of 200 hosts shows that the table's bytes are the whole cause:

| Model | p99, ms |
| --- | --: |
| As `hot` | 609 |
| At 80% of the rate | 260 |
| With arrays of twice the bandwidth | 86 |
| Of four times | 30 |
| On a format that has the cache | 1,107 |

So it needs a ballot that reads half as much. Reading a majority in place of every disk would save a third, but gives up a defence against snapshots. Letting the head of a line skip the table puts the line under the safety argument.
