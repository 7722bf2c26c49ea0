# Hot leases on an array with one queue

`hot` has crowds of ten hosts wait for one of 200 leases, 1,000 requests a second. It passed while the stand-in array allowed its full
IOPS and its full bandwidth at once. Once a request took the longer of the two times, 696 of 14,400 timed out. Figures are the
simulator's, at 800 hosts, one run each.

Three arrays have 3,000 µs for each request. A table read costs 535 µs and a small request 20. A crowd's member ran a ballot that it lost,
and another at its turn: 3.8 tables, or 2,030 µs. Writes, area reads and polls took the rest. Worse, the last two grew with the wait, until
there were 28,000 area reads a second on each disk.

## What was changed

The runs in this table last 7 s, and end 2 s later. Cells are the p99 of the wait, and in brackets the requests still waiting at the end, of 7,020.

| Change, each on top of the last | fifo | fair | random | two-lane |
| --- | --- | --- | --- | --- |
| A host that has just met rivals stands in line and reads one disk's table, in place of a first ballot. A waiter keeps its line, reads nobody behind it twice, and checks only the oldest for overtaking. | 0.67 s | 1.28 s | 0.89 s | 6.7 s (1,176) |
| Polls no closer than half a ballot, but two hosts polled at a time | 0.68 s | 3.3 s (293) | 0.90 s | 6.0 s (619) |
| Only the host halfway up the line is polled, with a back-off, and the next one every 200 ms | 0.54 s | 0.75 s | 0.65 s | 2.5 s |
| The same on the reworked disk queue | | 0.77 s | | 3.7 s (360) |
| A large read is not hedged on a disk whose last one was slow too | | 0.84 s | | 1.2 s |

Another seed has two seconds of 1,200 requests, and under `fair` its p99 was 8.8 s. Waiters were reading the area of the host ahead whenever its record changed, in case it had asked
again. They now do so mainly when its floor rises, as it does at a release. In 8 s that took those reads from 27,800 to 4,200, and the p99 from 2.9 to 0.9 s. Hedging small reads
less changed nothing.

A request now costs about 3.1 tables, 4 versions of its host's record, 11 area reads and 8 polls, which is about 85% of the arrays. So there is
little room: at 1,300 requests a second the queues grow. Before the last two changes, the arrays then still granted about 1,000 a second under `fifo`.

Under `two-lane`, small requests stay quick while tables queue. Every disk that had not been asked therefore looked better than those that had, and
hedges added 4,500 table reads to 27,000.

## Wrong guesses

- That a bid could tell how busy the arrays are from its own first read. A fair queue serves an idle host at once, so its polls stayed
  quick while turns took 100 ms. It now also goes by its host's latest ballot, and backs off with time.
- That rests which suit `hot` suit every queue. With 100 racers that hold for no time, the p50 from release to grant went from 4.8 to 12.3 ms, as
  waiters slept through their turns. A waiter now paces its polls by the turns that it has seen, and counts the waiters that it did not read. That gives 4.8 ms
  again, and 4.1 against 7.6 ms with 40 racers.
- That the old head start protected every waiter. A live one behind a dead one was passed as idle, and then starved until the verdict. This
  came to light because a mutation survived.

Not built:

- **A ballot that skips the table at a waiter's turn**, as in Lamport's bakery. It would save two tables of three, but puts the queue under the
  safety argument, and a dead waiter would then block the lease until its verdict.
- **A crowd that orders itself by ID,** so that each reads the table only as far as its neighbour. It helps only requests that come in the same millisecond.

## Long lines

Pulses every second tipped `hot` over under `two-lane`: [U21](bugs/U21.md). These are single runs of a model that is about 8% tighter, with 3,760 waits:

    tenure-lab generate hot --hosts 200 --rate 250 --iops 12500 --mib-s 64 --names 50 --leases 15000 --settle 15 --length 15 --queue two-lane

| Change, each on top of the last | Timeouts | p50 |
| --- | --: | --: |
| None. Release 0.3.0 has 83 and 10.8 s. | 355 | 13.1 s |
| A waiter's filter shows its *cohort*: the eighth of a second in which it asked. A newcomer to a long line reads only the nearest cohorts' areas. | 371 | 12.9 s |
| No disk counts as a laggard while large reads have queued on the others within 5 s | 306 | 11.9 s |
| That is remembered for 15 s, and no ballot stands aside for such a disk. A waiter that still shows its cohort is seldom read again. | 50 | 8.7 s |
| While large reads queue, waiters poll as if a round took at least 200 ms | 19 | 7.6 s |

The first guess was that area reads were the whole cause. Cohorts cut them from 16,000 a second to 5,000, but surveys and polls took the room, and lines stood still while their heads stood aside.
About one waiter in five still gives up on its line once, and reads the table again.

## Hosts that reach different arrays

When a third of the hosts loses each array, any two share only one or two disks. Two waits followed from that.

| Wait | Cause | Change | p99 before | After |
| --- | --- | --- | --- | --- |
| One hot lease, on hosts that hold no other | A rival's area had never been written on one of the reader's disks. The majority read took that for a bad sector, and waited 1 s for the silent disk, with the queue behind it. | The read ends at one copy that is as new as the record. | 2.3 s (`fifo`), 17.8 s (`fair`) | 85 ms, 106 ms |
| The first seconds of `steady-split` | A second opinion waited 100 ms for a disk that had only just fallen silent. | It waits the 50 ms that make a disk prompt. | 103 ms | 53 ms |

What remains in `steady-split` comes as the cut ends. Each hung path then delivers the 30 or so requests that it has kept, which is 170 ms of work for two arrays at once.
Sending no reads to a silent disk changed nothing, as most are pulses and tests for loss.

## Healthy arrays

With real processes a lone acquire had become 0.5 ms slower than in 0.1.0. Its system calls were the same, and with 30 hosts in a table for 800 its wait
was within 0.15 ms at the p50 in five of six runs side by side, on a busy machine. What differs at 800 hosts is a lookout's sample. In 0.1.0 that was the whole table. It is now
67 sectors, just large enough for the buffer pool, which kept its last two buffers. So samples evicted the tables', and the next acquire faulted in
two afresh, at 250 µs each in a small test program. The pool now keeps the large ones. The stand-in also sent each request round its event loop before
its latency began. Neither change has been timed at 800 hosts.

Under churn at 40 hosts, a daemon used about 30% more processor than in 0.1.0, and its client too. Part is the search for unfinished writes at each release.
The rest is spread thin: no function gained 1% of the total.
