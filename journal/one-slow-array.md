# Why one slow array lifts the p99 to seconds

## The problem

At 1,000 acquires a second, one array of three slows to 25 ms and 3,000 IOPS. On 800 real hosts the p99 is 3.5 s, even from 2 s later.

## What the simulator shows

Each row is one run with new names, a tenth of the hosts making half the requests, and no other leases held. Cells are the p99 of the requests that were made in that second.

| Hosts, format, rate, the array's IOPS | 0 s | 1 s | 2 s | 3 s and on |
| --- | --: | --: | --: | --: |
| 50, table for 800, 1,000, 3,000 | 0.53 s | 0.58 s | 0.43 s | 4 ms |
| 100, table for 800, 125, 375 | 1.36 s | 0.88 s | 4 ms | 3 ms |
| 400, table for 800, 1,000, 2,600 | 1.36 s | 0.71 s | 3 ms | 3 ms |
| 400, cache for 2,000, 1,000, 2,600 | 2.35 s | 1.53 s | 0.41 s | 2 ms |

1. **The fleet's own load makes the array slow.** Each array is sent about 10,000 requests a second with the table, and 15,000 with the cache. It serves 3,000, so its delay goes from 25 ms to about 0.5 s at once. Every ballot waits for it two or three times.
2. **That lasts until there is [leave](laggards.md) to pass it over.** A disk that seems silent is a laggard at once, and the first survey came within a second. One that is only far takes 2 s, as in the first row.
3. **Then the backlog goes to the quick arrays in one second,** at 1.3 times their usual load with the table and 1.7 times with the cache.
4. **The slow array stays full for as long as the load lasts,** with the writes that keep each host's sectors up to date. No ballot waits for those.

## What is not explained

None of these runs stays slow past 3 s, as the real hosts do. Those also held 60,000 leases, and shared 32 cores with their arrays.

The likeliest cause is step 3. `Laggards::lagging_now` wants a majority with no queue, and a survey is not made behind one. If the backlog gives the quick arrays a queue, leave lapses after 3 s, and step 1 begins again.
At 800 hosts the table's ceiling is under 1,500 a second, so there is little room to catch up. To test that, count the seconds with leave in a real run.

## What was changed

Leave now takes 3 s to [ripen](ripening.md#ending-the-wait), so a lapse costs more than it did. Behind a queue, the host that made the last survey goes on with them, and the others only read the marks.
A host that hears late of one survey does not begin the 3 s again. In a story with the quick arrays at 60 ms, a grant took 2.4 s beside a slow third and 3.2 s beside a dead one, and now takes under 0.8 s.
Hosts also poll the marks while they wait for their turn at the first survey.

With ripening and none of this, 2,000 real hosts at 1,000 acquires a second never adapted to a slow array, and took 14 s over a stalled one. Claims that ripened doubled the ballots, and gave the quick arrays a queue.
So a new claim now waits for leave that is about to be ripe, and a date in the marks makes a host ask for leave whatever the queue. At 800 hosts, the p99 stayed at 112 ms beside a dead array.
Each host's first claim probably checked an old gap, and then slept for 100 ms: in a story it did. It is now woken when the check ends.

## What to try

- Send a laggard fewer versions while it is passed over, which would shorten its queue for the moments without leave. A disk that lags further is a weaker defence against one that lies.

## On real processes

The question was why real hosts stay slow, which needs 32 cores that do nothing else. Each row is one run on such a virtual machine, with 150 leases a host, before any change. Cells are the p99 in ms of the requests that were made in that second.

| Hosts, fault | 0 s | 1 s | 2 s | 3 s | 4 s | 5 s | Later |
| --- | --: | --: | --: | --: | --: | --: | --- |
| 800, table, slow | 1,324 | 848 | 99 | 760 | 305 | 23 | About 20, but 1,796 and 1,063 in two seconds |
| 2,000, cache, slow | 4,538 | 3,260 | 2,507 | 1,713 | 523 | 23 | About 13 |
| 800, table, stalled | 1,569 | 1,080 | 514 | 104 | 220 | 25 | About 20 |
| 2,000, cache, stalled | 3,774 | 2,558 | 1,923 | 895 | 9 | 8 | About 8 |

So they do not stay slow, on this code. Counts of each host's requests and branches showed two parts at 2,000 hosts:

- **For 2 s almost nothing is granted:** 10 searches ended in the first second, and 63 in the next. One host surveyed at once, but the others slept out their turns to survey before they read its post.
- **The backlog then meets the cache at its worst.** 2,500 claims go together, a third of their flags fall, and each search looks for notes four times. That takes 2 to 3 s more.

At 800 hosts the leave did lapse, three times in 15 s. The array's return costs about a second on either path, as ballots wait for it while 2,000 hosts bring it up to date.
