# Storms: 799 hosts wait for one host's leases

After the queues of [io-queue.md](io-queue.md), `tenth` never failed over, and `storm` read 1,544 MiB from an array where the limit is 1,024.
Figures are the simulator's, at 800 hosts unless they say otherwise. The causes came from a count of each array's requests by region, every 2 s.

## The losers

Each loser read a record and an area for each lease, at a fixed 20 a second, and hurried while it did. That is 240,000 requests, or 16 s of
`tenth`'s arrays. A hurry is the whole host's, so its other ballots did not give way either. The test for a race was also wrong: it read a
record's `renewed`, which is the date of the last pulse, and any churn passed it.

| Option | Result |
| --- | --- |
| Only the first few in rank hurry | Tried before. Three rescuers of any rank never failed over. |
| Keep the reads, and pace them by the disks' delay | Not built. One read of the table tells the same for a tenth of the array's time. |
| Sample the fronts of a few leases. If they race, read the table once, later, with no hurry. **Kept.** | A storm on 150 hosts at 900 IOPS went from 75 s to under 49. |

The sample is read in the urgent lane, with no hurry. It replaced three pacing rules.

## Five more causes in `tenth`

With the losers quiet, `tenth` still failed. The rows add up, on a model of 200 hosts with 38 leases, 1,250 IOPS and 6.25 MiB/s, which runs in 30 s.

| Cause | Change | fifo, fair, random, two-lane |
| --- | --- | --- |
| | | 52 s under fifo |
| Hosts took 6 to 9 s to hear of a takeover. A false alarm, at the expiry of the last pulse but one, had hidden that. And giving way ended itself, as one quick answer ended "slow". | Announce at half a fence time, dated by the pulse. Give way from 4 s before the verdict, whatever the answers. | 57, never, never, never |
| Each winner's backlog of other ballots rode on its hurry, and filled the arrays | They wait for the takeover | 48, never, never, never |
| A winner's claim took seconds to land, behind that backlog. The samples missed it, and everybody read the table. | The first in rank stands in line when it begins to wait | 48, never, never, never, but most leases moved under fair and random |
| Giving way ended before the last drain check | 11 s in place of 7. What landed keeps 7 s, and prolongs it while the check runs. | 48, 52, 62, never |
| Losers that looked late still came before a slow claim, and collided with it | They look again, for up to 5 s | 52 under random, 49 under two-lane |

The story on 100 hosts then showed a sixth. Giving way makes the disks look quick, so the lookouts and waiters hardly staggered their verdicts.
40 hosts gave one, and their drain checks starved each other. With a latency of at least 250 ms assumed for slow disks, and polls of the board as slow, 2 to 6 do.

A seventh showed only at 800 hosts, on one seed under `fair`: the verdict came, and nobody was waiting for it. A bid's first look took three turns at the
host's reads of areas, each a sweep of some 20 s behind the churn. A waiter's now takes one.

Taken out one at a time at the end, on the model, under fifo and fair: 48.0 and 52.0 s with all, and 49.0 and 53.2 s if other bids do not wait for the takeover.
Without the early announcement it is 47.6 and 51.4 s, because the false alarm comes at 28 s and now has the right date. That needs a lookout to have seen two pulses
in a row, so the early one stayed.

## After the storm

A loser polls four winners a turn, and read their pulses too seldom. After 34 s it took them all for silent, and polled the board and judged
them: 18,000 requests a second, and 650 of the storm's MiB.

| Option | Cost for each array, on paper |
| --- | --- |
| Read the board once a second | 5 MiB/s, and a death is heard of up to 1 s late |
| Read all their pulses at once, just before any could fall due. **Kept.** | 4 MiB/s, and no delay |

A host that lost to one of the front also polls one winner a turn in place of four, as its many rivals poll too. It then hears of a release within
37 s if all those rivals have given up, where it took 10 s. The second to fourth in rank no longer poll a winner every 10 ms, which was
18,000 requests a second in `storm-40/200`.

## Results

| Row | Before | After |
| --- | --- | --- |
| `tenth`: fifo, fair, random, two-lane | 149 of 150 leases never moved under fifo | 47.8, 50.3, 50.5, 49.4 s |
| `storm` | 46.3 s, 1,544 MiB | 46.2 s, 989 MiB |
| `one-away`, `two-slow`, `narrow` | 46.1, 69.5, 45.8 s | 45.4, 60.6, 45.8 s |

The queue of each disk was rewritten between the two columns, and has its share in the gains.

## Not fixed

`storm-40` now ends in the simulator, but takes 54.1 s against a target of 48. It takes 46.1 s at 200 hosts. The verdicts come over 10 s, and from the fourth second on
the arrays serve 35,000 to 50,000 small reads a second, which is all that they can. Probably the losers of the first deaths read each winner's area again whenever it
wins more, and so slow the later takeovers. That was not isolated. The run's 2.7 million bids take 10 KB each, and the allocator is the largest cost in its profiles.

On overloaded arrays, a request that is made shortly before a verdict, or after it, does not know that it is a takeover. Its first look gives way like any other.

## Wrong guesses

- That it would do to announce whenever the disks had been slow in the last two minutes. The announcement was then posted, and `tenth` failed as before.
- That a glance which shows late claims could correct a sample that had missed them. The glances were the overload.

## Many deaths at once

[K22](bugs/K22.md)'s model has 20 of 120 hosts die with 1,750 leases, on arrays of 2,000 IOPS and 22 MiB/s. The causes came from a count of requests by region, each second. Rows add up, and are single runs.

| Cause | Change | Median failover; leases never moved |
| --- | --- | --- |
| | | 54 s; 123 |
| All 50 watchers of a block proved each expiry, at 30 MiB/s, and 140 verdicts were given. Waiters kept polling every dead host. | Watchers take turns by ID. Four prove the expiry, and the rest first read the notices. Silent hosts are polled every 10 s. | 52 s; 119 |
| Hosts that were about to get a verdict still had turns. Each loser read every version of every winner's area. | Silent hosts have no turn. A loser that sees a racer's claim reads its area 5 to 10 s after the race. | 47 s; 18 |
| Twenty judges each checked the drain, and their posts wiped out each other's verdicts. | One host says in the marks that it checks for all, and takes on every verdict. Judges mend the board until the drain is posted. | 43 s; none |

The checker is a hint. If it dies, the other checks go on after 2 s, or 4.4 s on slow disks.

### One round for all the deaths

The same model, after wills had added a receipt to each grant. Rows add up, and are single runs of seed 1.

| Cause | Change | The last lease |
| --- | --- | --- |
| | | 45.6 s |
| Waiters read only the first slot, missed last pulses, and all judged too early. Each verdict brought its own round of ballots. | They read two slots of a silent host, and give the lookouts longer. With over four verdicts due, they wait 1.2 s for the rest. | 42.9 s |
| All 50 watchers of a block still judged it, as quick disks give them no turns. | With several deaths, the first four have a lead of 1.5 s. | 42.0 s |
| Late verdicts still caused second rounds. | The wait ends with the last verdict, or after 1.5 s. | 40.8 s |

That is not yet robust. Seed 2 took 44.1 s, as its last verdicts came after the wait, and seed 1 took 42.1 s a few commits later.
At 800 hosts on the usual arrays, 40 deaths with 600 leases took 38.6 s before any of this. The changes cut the reads of pulses around the verdicts from 74,000 an array to 16,000.

Two guesses were wrong. Turns of 0.6 s for the watchers gave 43.8 s. And the lead must not apply on slow disks, where running hosts seem dead too:
with it, five seeds of a single failover on arrays with the least capacity averaged 56.8 s, against 50.2 s. They average 50.5 s now that a lookout also announces a takeover apart from its chores.

### The losers' refusals

When its wait ended, each loser of `storm` read every winner's notice, record, area and pulse again. A holder whose generation is seconds younger than the request, and follows a death
that the request waited for, cannot have released before it. So that is now named unchecked, and one batch of refusals reads at most 16 hosts' pulses.
A batch also asks a holder that it knows of before it reads the table, and polls an old holder four times a second from the start.

| `storm`, before the cache | Before | After |
| --- | --: | --: |
| Unanswered 2 s after the waits ended, of 119,850 | 85,706 | 0 |
| Read from the busiest array, MiB | 1,321 | 956 |
| The last lease, s | 38.2 | 38.3 |

### Half of a fleet

200 of 400 hosts die with 30,000 leases, each host's going to one standby, on arrays of 10,000 IOPS and 200 MiB/s. Turns split each takeover into five to eight glances and ballots,
of notes that the others had made stale: 55.8 s. A standby that sees five deaths in its block, and no racers in a sample, now claims everything together: 44.2 s.
Several standbys for one host then no longer share its leases out.

`fleet-storm`, `fleet-40` and `fleet-half` have not been run to their end. Each had used 15 to 19 minutes of a core, and 13 to 17 GiB.

### Hot leases and the cache

A queued writer's ballot sought the other waiters, and so read most groups' pages from every disk. Now only its glances do. In 3 s of `hot`, the median wait was 0.83 s by the table,
and 4.6 s by the cache, both with 16,000 other leases. With this change and no other leases it was 0.82 s. [U21](bugs/U21.md) has the whole row.

## Sick arrays again

Single runs under `fifo`, in seconds. The second column has the fixes of [Y4](bugs/Y4.md) and [T204](bugs/T204.md), and but for its first row those for many deaths.

| Row | Before | After | With the cache |
| --- | --: | --: | --: |
| `slow-then-away` | 66.7 | 47.0 | 49.1 |
| `flapping` | 56.5 | 46.4 | 44.2 |
| `two-slow` | 50.4 | 48.0 | 55.5 |
| `slow-restarts` | 52.0 | 49.4 | |
| `slow-writes` | 49.2 | | 49.1 |
| `narrow` | 37.9 | | 37.8 |
| `one-away` | 40.8 | | [47.1](bugs/X40.md) |

`slow-writes` is at its floor, of eight rounds of 1.8 s. It took 56.3 s with the cache until slow writes alone made a disk count as slow.
`starved-quick` made 9.3 grants a second, or about 2,790, before any of this.
On healthy arrays `one-standby` took 38.2 s without the cache, and `storm-quick` 9.6 s with it.

With the cache, `tenth` left 7 leases unmoved after 72 s. Up to 1,280 IDs, hosts now read the table while a takeover is announced.
A model of 260 hosts went from 11 unmoved to a failover of 48.1 s. The row itself has not been run again.
