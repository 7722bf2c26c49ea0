# Renewals that wait for nothing

In 0.1.0 a renewal rewrote the host's record. A failed write may still land, so no sector of a disk was written again until a
drain check had passed there. A second of errors on a slow array thus held up every host's renewal behind its probes, and the
probes of 800 hosts made the array slower still. Shedding load could not cure it.

## Pulses

A renewal is now one sector in a ring, apart from the record. After an error the same bytes are sent again at once:
whichever copy lands last, the slot holds the same. A later pulse takes another slot if the first may still have a write on
its way. Unended writes are tracked by sector, so a failed ballot holds up no pulse.

A renewed record used to prove that the record was on a majority, and blind trust of a disk relied on that. The Spin model
showed that pulses lose this. So each pulse names the record that its host relies on, and an audit waits to see it
([the models](spin-models.md)).

## A pulse every second

With renewals 10 s apart, a failover took 21 s longer than the stall that was ridden out. Nine of those were the interval, and four were watchdog timeouts of 3 s where 1 s will do.

| Timers | Expiry | Fence | Rides out, with a least timeout of 1 s | 2 s | iTCO | Failover |
| --- | --- | --- | --- | --- | --- | --- |
| `--renew 10 --fence 44` | 38 s | 44 s | 25 s | 25 s | 17.7 s | 46.2 s |
| `default` | 34 s | 36 s | 30 s | 28 s | 18.7 s | 38.2 s |

The chips' columns are worked out from the feeding rule. A test of the feeder compares each profile with its old timers, on chips with steps of 1 to 30 s. `patient` lost 9 s of fence time in the same way.
`fast` keeps 24 s, as 22 s would ride out 1 s less on iTCO. The whole gain is from settings. The rest of this page is what made those settings affordable.

One thing got worse. Two renewals in a row must together take less than the expiry, which was 38 s and is 34 s. So disks that take 17 to 19 s for each request now reset their hosts.

## With 800 real hosts

`scripts/bench storm lone cold-start`, three runs each, on virtual machines with 32 cores (AMD EPYC) that ran nothing else. No host was reset, and every promise held.
The columns are from different machines of that kind, and differ by more than the pulses, so small differences say little.

| Work | 0.3.0 (`8d02686`) | Every second (`1dbfc8f`) |
| --- | --- | --- |
| `storm`, the last lease | 46.26, 46.22, 46.23 s | 38.19, 38.20, 38.08 s |
| Read from an array, from the death on | 1,171, 1,144, 1,232 MiB | **1,295, 1,307, 1,199 MiB** |
| Most leases won by one racer | 3, 3, 3 | 2, 3, 3 |
| `lone`, p50 | 7.93, 7.34, 7.72 ms | 7.89, 8.00, 7.77 ms |
| `lone`, p99 | 9.44, 9.61, 12.76 ms | 10.19, 10.74, 9.76 ms |
| `cold-start` | 0.82, 0.79, 0.81 s | **0.87, 0.85, 0.94 s** |

The storm's median reads are 11% more, though its run is 16 s shorter. It ends 2 s after the losers' waits do, and about 73,000 of its 119,850 requests had no answer by then. That was not counted for 0.3.0.

Three earlier runs, at `e346958`, **failed**. The storm recorded no failover, and its resets and verdict were not kept. `lone` granted 4, 3 and 0 of 150.
The likely cause is that grants still waited for [the survey of cgroups](quick-ci.md), which `fb5defe` ended. It was not bisected.

## The ring

One bad slot could hide the only copy of a running host's pulse, so a verdict needed a whole ring, and a bad sector could hold it up for good ([H39](bugs/H39.md)).
Now pulses take turns, and one counts on a disk only if a second slot has a pulse at most a *cover* older. A judge that lacks one slot waits a cover more.

| The cover is | Failover past a bad slot | Why not |
| --- | --- | --- |
| One renewal interval | 39 s | Every pulse on a slow disk is then late, and goes to two slots. So is each that follows an error, and an error then loses two slots at a time. |
| A third of the expiry, and 1 s | 51 s | Chosen. It is longer than the interval on slow disks, and than the pause between rationed slots. |
| The expiry | 72 s | Over the minute of promise F4. |

The first and last were weighed, and not built. Spin showed that the judge's connection must be a cover older too, as a host may cover a pulse with one that the disk has since lost.

Hints still read only the first slot, which has every other pulse. Putting the first two slots side by side would have doubled the bytes of every sample and every join.
So a pulse states its age, and any earlier sighting dates it. With renewals over 1 s apart, each pulse goes to the first slot and is then copied, so those timers wait no longer than they did.

A read-back comes just before the pulse that overwrites its slot, and not just after the one that follows it. That takes up to 2 s to find a lost pulse, not 1 s, but it also opens the gate that every write to a LUN must pass, which saves a third of the requests.

## Narrow arrays

An idle host makes 2.5 requests a second of each array, and promise R5 gives it two. So a disk that takes over 0.25 s for three pulses in a row gets one every 5 s, until it has been quick for about a minute.
It takes three, or one stall would cost a host 4 s of its margin for the next. At first hosts went back after 30 to 60 s, and idle hosts then used 70% of a narrow array, as it looks quick until nearly all are back.

Pulses also give way to a takeover. With 150 hosts racing for 150 leases on arrays of 900 IOPS, the failover took 42.3 to 55.8 s without that, and 40.8 to 41.6 s with it. Renewals 10 s apart gave 48.2 s.
Calling a disk slow from 0.1 s gave 39.8 to 45.1 s, and was not kept.

| 800 simulated hosts, fair queue, one run each | Renewals 10 s apart | Every second |
| --- | --- | --- |
| `narrow`: failover | 46.4 s | 38.4 s |
| `two-slow`: failover | 56.5 s | 43.8 s |
| `starved-quick`: idle hosts' share of the array | 37% | 55% |
| `starved-quick`: resets | 0, and 3 at an earlier commit | **12**, and 0 at an earlier commit |

The last row is probably [O3](bugs/O3.md), made worse: a pulse can wait out two windows of 18 s, and the expiry is now 34 s. A smaller largest window ends the resets, and has costs of its own: see that file.

## Watching for deaths

Reading every ring often costs too much on a narrow array, and reading seldom makes a verdict late, since silence is timed from
the first sighting. Two things close the gap.

- Each block of IDs has its own watchers, who together sample it eight times a second.
- An earlier sighting dates a later pulse, plus drift. The code looks back over four sightings.

Silence is proved at the expiry, and again at the fence time for the verdict.

## Vouchers

With an array down, a join or restart used to wait a fence time before it trusted the other two. Now a peer whose connection to a disk is
older, and which has found it sound, says so in its pulse on that disk. With renewals 10 s apart, the first grant then came after 11.0 to 21.0 s, with a
median of 13.9 s, over 120 simulated trials. Most of that is the wait for a peer's next pulses, as an old one proves nothing.
If a second array restarts meanwhile, nobody can vouch for it, and the fence time remains.

[The drain check](drain-check-review.md) and [the queue](io-queue.md) have their own pages.
