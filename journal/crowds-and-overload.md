# Crowds and overload

Every ballot reads about 550 KiB from two disks at 800 hosts, so anything that makes many hosts ballot
or look at once saturates the arrays. Each row below was found by `scripts/bench` on real processes.
Most were single runs on a busy machine.

| Work | Before | Cause | Change | After |
| --- | --- | --- | --- | --- |
| 40 hosts die, 760 racers | 57 s, and 791 leases not held again | Probably that losers queued one slow read for each lease, behind which a false match waited. Not isolated. | Pace by host, leave the first four in rank unpaced, and have turns fall together | 45.8 s |
| A tenth of the disks' speed, under churn | No takeover in 64 s | Each host had a large read queued, so each took seconds | Rest between ballots, in proportion to the queueing | Still none |
| | | Bids trickled out one at a time, each with its own writes | Let them go together | 59 s |
| | | Guess: claims that outlast rivals reread the table | Follow rivals with small reads | 64 s: the guess was wrong, but the code got shorter |
| | | A log of each large read showed rounds in pairs, and hedges on most | One gate, shut while a takeover is due; hedge later in an overload | 46.3 s |
| Cold start, 2,000 hosts | **740 resets** | A thousand area reads were queued ahead of each renewal | At most 12 under way | No resets; 36% granted in 48 s |
| | | Bids walked the same areas out of step, and the cache could not hold them | Admit reads in one sweep, which every bid follows | 35 s |
| Cold start beside 80 full filters | 5.6 s | Each first look read the full hosts for nothing | Read only hosts that match more bids than chance explains | 1.6 s |

## The lone acquire

It began at a p50 of 4.1 ms, against a target of 2.5.

| Cause | Change |
| --- | --- |
| Read buffers were freed when idle, and faulted in again | Keep one for each disk |
| The filter index flipped 400,000 bits to learn a table that it had not seen: 2 ms | Build it lazily, by transposing |
| One reply in 25 took 205 ms. I blamed BBR on the server, and Reno changed nothing. | A larger receive buffer on the client |

That gave about 3.1 ms. The simulator, which charges nothing for the processor, gives 1.9 ms. The rest is
receiving and checking 1.1 MiB, decoding 800 records, and sending the "held" write ahead of the reply.

Delaying that write by 0.5 ms was built, and removed unmeasured, because two stories failed: one showed
that the delayed write could cover up a disk's hidden rollback before any read-back saw it. It was built
again with 1 ms and only for a plain claim that wins, and every story passed unchanged. Any write can cover
up such a rollback, so this adds a millisecond to a window that was always there. The p50 went from 2.47 to
about 2.35 ms. The larger gain was elsewhere: a brief holding costs three writes a disk, not five or six,
and the rate at 100 hosts went from about 3 times sanlock's to between 3.3 and 4.1.

Timestamps in the daemon, on an 8-core machine with a p50 of 2.6 ms, show where the rest goes:

| Step | µs |
| --- | --- |
| The lab's timer, and the hops to the client, the daemon and back | 310 |
| Waking, and sending six writes | 260 |
| Waiting for two disks, which take 500 to 700 each | 760 |
| Waiting for two reads of 0.53 MiB | 940 |
| Checking and decoding them, with cold caches | 230 |
| The grant | 100 |

No step but the two round trips is over a quarter of a millisecond, so we stopped there.

Two changes of format were weighed on paper, and not built:

- **Entries in the record sector** would save one write in three, but the filter fills that sector. They
  would fit only in its place, for a host with about six leases. A hypervisor has 75.
- **Reading only the IDs in use** would save at most a quarter of the bytes. An ID rests for a fence time
  after each use, so restarts soon spread the hosts over the whole range.

## Hot leases

Most of our first misses were the machine. On quiet ones, churn with an array paused or slow had a p99 of
4.6 ms, where we had seen 27 and 167. `hot` stayed bad: 110 to 310 ms from release to grant, at p99.

It reads about four tables a grant, which is 70% of the arrays' bytes, because a crowd's first ballots are
all lost but one. And it feeds on itself, as longer queues mean more polls and more area reads.

| Change | Result |
| --- | --- |
| A queued waiter polls every 10 ms, where it had backed off from 1 to 30 | p99 67 to 97 ms on 8 cores, with 4, 8 and 16 ms tried. On 32 cores, alternating with `c55e773`: 38, 775 and 84 ms against 47, 173 and 75, the second pair while the hypervisor withheld much of the processor. The p50 was 10, 86 and 13 against 17, 39 and 22. |
| Stop reading waiters once the rest must be further ahead; one wake-up less for each poll | Within the noise on 8 cores |

I took a collapse on 8 cores for a regression, until the older build collapsed in the same way. That row
needs about 8 ms of processor a grant, so it saturates 8 cores, and then some waiters time out.

Keeping every claim open, as in Lamport's bakery, would halve the bytes. But a late claimant must know
whether each waiter has seen it, and we found no way to say so in an entry that was simple enough to trust.

## A queue that forks

One seed in a million starved a writer for 25 turns. A host that had not yet seen it queued behind the same
waiter, and won the race that followed. Every later host queued behind the winner. The writer raced at each
turn, and regular holdings kept its polls a few milliseconds late.

A waiter whose turn has come now glances at the table, and gives 100 ms to one that has waited longer. Doing so at
every turn read 19% more bytes in a simulated `hot --length 8 --rate 600 --leases 0`, and took the p99 from release
to grant from 40 to 61 ms. So it glances only if it knows of a waiter that asked a second before it did, which costs
2% and gives 43 ms. A waiter that has died costs each turn those 100 ms, until its verdict.

## Resting too long

At 2,000 hosts, churn had a p99 of 2 s. Hosts were still resting from the cold start, because the rest
shrank only with each large read, and they made few. It now also ends with time, and that p99 was 17 ms. A
seed then found the same in a small cluster, whose table is too small to count as a large read.

On 32 cores, five cold starts of six took 7 s or more, where 8 cores took 0.8 s. The quicker machine starts its
hosts so closely that their joins queue at the arrays. Two slow reads in half a second then earned a host a rest
of many seconds, which its first acquires waited out on idle disks. A rest is now no longer than the overload has
lasted, so it doubles up to its full length if the overload goes on. The price is a little more collision in
`tenth`: about 8,300 refusals where there were 6,300, and a p50 of 4.6 s against 4.1.

## Storms on one machine

With 2,000 racers for 1,000 leases, or 760 for 3,500, the losers' bids take over 100 s of processor in
all. A real host would spend a quarter of a second. On one machine it starves the disks' processes, so that
no drain check passes: three runs on starved machines granted nothing at all, where the simulator gives 47.15 s.
Outranked bids now join the slow queue before they look, and share their reads of the front. With 500 hosts,
25 deaths and `fast` timers on 8 cores, three runs took 27.5 to 30.6 s, against 28.6 to over 34 s before.
The code from before restarts and shares took 27.6 to 29.3 s, and left 3 leases unheld in one run.
