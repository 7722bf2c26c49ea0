# Where the time goes

## Release 0.5.0

[The results](results/release-0.5.md) have every run. The sections after this one tell how it came to this, oldest first.

    scripts/bench --profile fleet-racers

| Phase, in s | Limit | Half done | 90% | Last |
| --- | --: | --: | --: | --: |
| The verdict, from the last renewal | 36.0 | | | 36.10 |
| The 150 takeovers, from the death | 38.002 | 38.14 | 38.18 | 38.20 |

| Period | Typical wait, ms | Slowest 1%, ms | Daemons' cores | Threads waiting for a core | An array: IOPS; MiB/s |
| --- | --: | --: | --: | --: | --- |
| Taking the 300,000 leases over 20 s, 150 to a call | 2,462 | 5,170 | 12 to 16 | 11 to 36 | 20,000 to 26,500; 297 to 453 |
| Idle | | | 4.7 | 2 | 5,900; 10 |
| The racers' first 5 s | 6.2 | 83 | 12.7 | 13 | 24,600; 138 |
| The next 25 s | 5.2 to 5.5 | 11 | 11 | 8 | 22,000; 110 to 141 |
| The 5 s of the takeover | 9.9 | 334 | 15.4 | 71 | 30,900; 118 |
| The last 10 s, as the losers read who won and are refused | 62 to 90 | 607 to 1,394 | 17 to 21 | 183 to 249 | 37,000; 370 |

The failover is within 0.6% of its timers, at both sizes. These are the misses:

| Miss | Cause | Traced? |
| --- | --- | --- |
| A failover in 36.2 s | The default timers still give 38 s, and all but 0.2 s is their wait. | Yes |
| A lone acquire, and a handover | A ballot reads the table in three parts, one after another. [A handover has five round trips](the-hosts-own-costs.md#the-daemons-processor-time). | Yes |
| 3,000 a second at 800 hosts | Each ballot reads about 570 KiB, so the arrays' bytes run out. The cache would spare them, but [is worse on sick arrays](cache-or-digest.md). | Yes |
| One slow array, which is worse than in 0.4.1 | Leave to pass it over takes 1 s to get and 3 s to ripen, and then the backlog must clear: [S840](bugs/S840.md). | At 2,000 hosts |
| A failover beside a slow array | The victim's images are on that array, so its drain check runs at that array's pace. | By reading |
| The others' waits beside 1,999 racers | All hear the verdict, read the winners and are refused in the same moments, and hundreds of threads wait for a core. [Pacing](racers-and-overload.md) took away the rest. | Yes |
| The cold start of 2,000 hosts | The cache's roofline is [about 7 s](fleet-cold-start.md), which is already over the target. A call waits for a beat of 1 s, and a sweep waits behind the searches. | In part. It took 13.6 s on [many machines](two-thousand-hosts.md) with an older commit. Whether the code or the shared processors make it 26 s or more is not known. |
| Half of 2,000 die | It met its target on a quiet machine, and did not finish with 3 or 15 cores fewer. Large batches with the cache [can feed on themselves](cache-or-digest.md#what-limits-both) when processors are short. | No. The lost cores are the likely cause. |
| An upgrade's p99 | A daemon that has reloaded grants nothing for up to two renewals, which is [about 1% of the requests](replacing-disks.md). So the p99 falls on either side of that wait. It was 77 ms in an earlier run. | In part. This run lost 6 cores too. |
| Guests after a power loss | The first grant waits 59 s, which is [T800](bugs/T800.md)'s price. | Yes |
| etcd's rate, with a client on each of 100 hosts | Hosts share no writes, so a pair costs three durable writes on each disk. etcd's leader batches them all. | By counting |

## The question

Do 2,000 real hosts with 300,000 leases fit on one machine of 32 cores, and where does a failover's time go there, at 1,000 acquires a second?
It needs those cores to itself, so it runs on one virtual machine that does nothing else.

## Fitting them

A host took 17 process IDs, ten of them idle threads that each `IoThreads` keeps in reserve. 2,000 would need 34,000, and Linux has 32,768 by default.
With no reserve they need 14,000 when idle, and 16,700 at most under load. A real host keeps its reserve, so only the lab turns it off, and only above 1,000 hosts. No other change was needed.

## The table

    scripts/bench --profile fleet-main storm-churn

One AMD EPYC virtual machine with 32 cores and 64 GiB ran every host and three stand-in arrays, with the protocol of 0.4.1. In `fleet-main`, 2,000 hosts hold 300,000 leases.
One dies with 150, the other 1,999 all ask for those, and 1,000 new names a second are asked for meanwhile. It ran three times, and `storm-churn`, its like at 800 hosts, once. No host was reset, and every promise held.

| Phase, in s from the victim's last renewal | Limit | Half done | 90% | Last | 800 hosts: half, 90%, last |
| --- | --: | --: | --: | --: | --- |
| The verdict | 36.0 | | | 36.04, 36.08, 36.11 | 36.22 |
| The drain check, to the first grant | 38.0 | | | 37.9† | 38.22 |
| The 150 takeovers | 38.002 | 38.0† | 38.1† | 38.2† | 38.27, 38.31, 38.33 |

† From the first run, and good to 0.1 s. The lab gave 37.35, 38.07 and 37.66 s, which flatters: it counts from when the victim's processes are gone, and on full processors that was 0.85 s after their last renewal in the first run.

The limit is the fence time, the drain check, and a ballot's two round trips of 0.6 ms. **The main job is within 1% of it,** and the tail from 90% to the last is 20 to 80 ms. Hosts spend 99.5% of it waiting for those two timers, so only a change of timers can shorten it.

The requests beside it are far from their limit of 1.2 ms. Each cell gives the three runs, and *cores* are those of all 2,000 daemons.

| Period | Typical wait, ms | Slowest 1%, ms | Cores computing | Threads waiting for a core | An array: IOPS; MiB/s |
| --- | --- | --- | --- | --- | --- |
| Idle | | | 5.8, 5.8, 5.1 | 0.1 | 5,900; 13 |
| The first 5 s after the death | 794, 75, 5,084 | 5,286, 2,656, 10,623 | 11, 13, 16 | 79, 70, 281 | 30,000 to 41,000; 156 to 283 |
| 15 to 20 s after it | 6.4, 5.4, 8.0 | 55, 14, 24 | 14, 13, 14 | 22, 9, 23 | 25,000; 103 |
| The 5 s of the takeover | 11, 11, 11 | 229, 240, 191 | 16, 17, 15 | 103, 118, 77 | 31,000; 122 |
| 45 to 50 s, as the racers' waits end | 38, 23, 28 | 1,104, 216, 244 | 24, 27, 22 | 204, 190, 144 | 37,000; 350 |
| The whole run | 10.9, 7.5, 12.3 | 3,127, 1,186, 8,987 | | | |
| Taking the 300,000 leases, 150 to a call | 2,371, 2,314, 2,303 | 4,292, 3,997, 3,873 | 14 to 17 | 20 to 46 | 22,000; 230 to 430 |

The arrays, feeders, clients and the lab take about 5 cores more. A sweep of the threads takes a second or more, so the periods' edges are blurred.

## Why the last were last

- **The racers' first seconds are the worst.** 1,999 hosts each ask for 150 leases at once, and the arrays serve up to 41,000 of their 50,000 requests a second. Other requests then wait for seconds. Here the processors are short too, which a real fleet's would not be, but the simulator shows the same crowd with none.
- **In a calm, an acquire costs about 8 ms of processor and 19 requests to each array,** over the idle hosts' and with the racers' polls. Four requests would do. So a typical wait is computing and queuing for a core, and only a fifth of it is the disks' two round trips.
- **A batch of 150 takes 2.3 s with the cache, and 39 ms with the table at 800 hosts.** Neither the processors nor the arrays are full meanwhile, so those hosts wait for one another or for their own pacing. That was not traced.
- **At 800 hosts, bytes are the limit:** 1,000 acquires a second read 565 of each array's 1,000 MiB/s.

So the order for speed is: the racers' first reads, the cache's batches, and then the requests and system calls of each acquire. No change for speed has been made yet.

## After the fixes since 0.4.1

The same kind of machine ran these once each, just before [S263](bugs/S263.md)'s fix. No host was reset, and every promise held.

| Row | Result |
| --- | --- |
| `storm` | A failover in 37.99 s |
| `stall` | All 3,934 requests were granted. |
| `power-loss` | The last of 60,000 grants came after 67.5 s, against 46.3 s before and a target of 55 s. That is [T800](bugs/T800.md)'s price. |
| `fleet-main` | A failover in 37.65 s. The other requests' p99 was 5.9 s, and 352 of them were still open when the run ended, which no earlier run had. [The likely cause](racers-and-overload.md#on-real-processes) is mended. |

`storm-churn` ran by turns with 0.4.1:

| Run | Failover, s: 0.4.1; now | Churn's p99, ms: 0.4.1; now |
| --- | --- | --- |
| 1 | 38.24; 38.21 | 649; 525 |
| 2 | 38.21; 38.17 | 608; 371 |
| 3 | 38.19; 38.20 | 551; 789 |

## After ripening, voting sets and paced racers

The same kind of machine ran each row once, with no run of 0.4.1 beside it. It lost 0.5 to 2 cores to its neighbours. No host was reset, and every promise held.

| `fleet-main`, in s from the victim's death | Limit | Half done | 90% | Last |
| --- | --: | --: | --: | --: |
| The verdict, from its last renewal | 36.0 | | | 36.11 |
| The 150 takeovers | 38.002 | 38.20 | 38.27 | 38.32 |

| Period | Typical wait, ms | Slowest 1%, ms | Cores computing | Threads waiting for a core | An array: IOPS; MiB/s |
| --- | --: | --: | --: | --: | --- |
| Idle | | | 4.7 | 0 | 6,000; 10 |
| The first 5 s after the death | 6.0 | 86 | 12.9 | 14 | 25,600; 145 |
| 15 to 20 s after it | 8.8 | 110 | 13.8 | 43 | 22,700; 144 |
| The 5 s of the takeover | 7.4 | 81 | 16.2 | 53 | 29,300; 113 |
| 45 to 50 s, as the losers read who won | 109 | 2,367 | 21.9 | 149 | 40,500; 391 |
| The whole run | 8.0 | 381 | | | |
| Taking the 300,000 leases, 150 to a call | 2,348 | 5,284 | 14 to 15 | 13 to 20 | 21,000 to 27,000; 300 to 440 |

The failover is still within 1% of its timers. The racers' first seconds are [no longer the worst](racers-and-overload.md). The last are now last because 1,999 losers read at once, on full processors and arrays at 80%.

| Row | p99, ms | Target |
| --- | --- | --- |
| `fleet-five-minutes` | 71, with a p50 of 4.8, and 20 requests to an array for each | 20 |
| `array-restarts`; `fleet-array-restarts` | 17; 16, from 10 s after it. Before that, 2,655; 4,528. | 50 |
| `array-stalls` | 19 from 10 s after it, and 4,432 before | 50 |
| `array-slows` | 1,822 from 3 s after it, as leave needs 3 s to ripen | 50 |
| `fleet-array-slows` | It did not adapt, until [one host took the check-ins](census.md). Before ripening it was 126. | 50 |

`storm` failed over in 38.21 s. So the order for speed is now: S540, the cache's batches, the losers' reads, and the processor time of each acquire.

## After the census, the changes of disks and the daemon's cuts

The question was why a fleet of 2,000 did not recover once it had leave to pass over a slow array: [the census](census.md) has the answer. The simulator takes a quarter of an hour for each try, and charges nothing for processors.
So that took real processes on one virtual machine of 32 cores, which then ran these rows, once each, with the fixes of S180 and S181. It lost about one core to its neighbours. No host was reset.

| Phase of `fleet-main`, in s | Limit | Half done | 90% | Last |
| --- | --: | --: | --: | --: |
| The verdict, from the last renewal | 36.0 | | | 36.10 |
| The 150 takeovers, from the death | 38.002 | 38.16 | 38.21 | 38.22 |

| Period | Typical wait, ms | Slowest 1%, ms | Daemons' cores | Threads waiting for a core | An array: IOPS; MiB/s |
| --- | --: | --: | --: | --: | --- |
| The racers' first 5 s | 5.9 | 206 | 11.5 | 9 | 26,400; 153 |
| The next 20 s | 4.3 to 4.7 | 10 to 11 | 11 | 3 | 22,000; 137 |
| The 5 s of the takeover | 8.0 | 138 | 14.5 | 50 | 28,900; 112 |
| The last 5 s, as the losers read who won | 16 | 150 | 19.3 | 73 | 37,600; 353 |
| Taking the 300,000 leases, 150 to a call | 2,267 | 5,139 | 11 to 15 | 6 to 16 | 20,000 to 23,500; 214 to 434 |

| Row | Result | Target |
| --- | --- | --- |
| `fleet-five-minutes` | p50 4.4 ms, p99 11.7 ms | 20 ms |
| `fleet-main`, the other acquires' p99 | 148 ms | 100 ms |
| The last of the 300,000 leases | 9.6 s | 3 s |
| `storm` | 38.25 s | 38.5 s |
| `stall`, p99 afterwards | 1.8 s | |
| `power-loss`, the last of 60,000 | 66.9 s | |

With every array well, the failover is within 1% of its timers, and a calm meets its target. The largest gaps are now beside a missing array, where [a failover can take 73 to 130 s](bugs/S401.md), and in the cache's batches.
