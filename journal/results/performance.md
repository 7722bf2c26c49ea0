# Results of `scripts/bench`, up to 0.3.0

These are as the manual of release 0.3.0 gave them, so "today" means that release. **One row was wrong for it:** `churn-paused` is shown as met, at 3.8 ms, from
0.2.0. At `8d02686` the same simulated row has a p99 of 1,652 ms, as a ballot waits for a disk that has just fallen silent.

## Method

Unless a row says otherwise, there are 800 hosts holding 60,000 leases, default timers, and three
stand-in arrays at 0.5 ms, 50,000 IOPS and 1,000 MiB/s each. Figures are of four kinds, and **only the first is of today's code**.

| Kind | Code | How |
| --- | --- | --- |
| Real processes | `f6c5b68` | The lab, three runs on a separate machine with 32 cores (AMD EPYC, virtual). |
| Real processes, once | `34f2c2d`, before 0.2.0 | The lab, on one 8-core machine of that kind. |
| Simulated | `6f4efed`; `hot` at `606439c` | One run in the simulator, with seed 1. Its hosts take almost no time to compute, so short waits come out far below real ones. |
| 0.1.0, earlier | `d296982`, just before the release | The lab, three runs on three 8-core machines of that kind. Those marked † are from one with 32 cores, at `aaf9a84`. |

Three runs are given as their median and range. Every run that gave figures passed the checker, with no resets. The lab's machines ran
nothing else, but their hypervisors were shared, and their speed varies from hour to hour.

Each commit ran on its own stand-in array. Today's serves requests first in, first out, while that of 0.1.0 let short ones pass long ones.
So a difference between releases may come from the array as well as from Tenure.

## Targets

Run a row with `scripts/bench ROW`. Waits are those of all answers, refusals included.

### With real processes

| Work | Row | Target | Today | Result |
| --- | --- | --- | --- | --- |
| Death to the last of 150 leases, 799 racers, worst renewal phase | `storm` | 47 s | 46.22 s (46.22 to 46.23) | met |
| Read from an array in that storm, from the death on | `storm` | 1 GiB | 1,169 MiB (1,130 to 1,174) | **missed** |
| Most leases won by one racer | `storm` | 10 | 3 | met |
| Cold start of 60,000 leases | `cold-start` | 3 s | 0.84 s (0.79 to 0.90) | met |
| Lone acquire, p50 | `lone` | 2.5 ms | 7.29 ms (7.05 to 7.50) | **missed** |
| The same, p99 | `lone` | | 9.55 ms (9.02 to 9.73) | |
| Churn, 1,000 a second, p50 | `churn` | | 9.21 ms (8.98 to 9.32) | |
| The same, p99 | `churn` | 10 ms | 16.2 ms (15.7 to 16.6) | **missed** |
| Handover, p50 | `handover` | | 13.2 ms (12.9 to 14.0) | |
| The same, p99 | `handover` | 20 ms | 23.8 ms (23.1 to 24.7) | **missed** |
| Space on an array (`tenure format --size --hosts 800`) | | 1 GiB | 542 MiB, not measured since 0.2.0 | met |

The stand-in arrays speak NBD. On a block device, an idle host's acquire or release reads the header first, which adds a round trip.

### With real processes, once

**Not measured since 0.2.0.** Sick arrays has `tenth`.

| Work | Row | Target | 0.2.0 | Result then | 0.1.0, earlier |
| --- | --- | --- | --- | --- | --- |
| The storm with `fast` timers | `storm-fast` | 27 s | 26.12 s | met | 26.23 s (26.20 to 26.30) |
| All hosts lose power and boot | `power-loss` | 55 s | 63.7 s, and 52.6 s at `606439c` | **missed** in one run of two | 51.1 s (50.0 to 52.9) |
| 500 hosts join at once | `join` | 5 s | 3.4 s | met | 2.4 s (2.1 to 3.3) |
| The slowest grant when every array stops for 25 s | `stall` | no resets | 27.1 s | met | 26.1 s |
| Every daemon is killed and restarted under churn | `restart` | no lease lost | none lost | met | none lost |
| 200 hot leases | `hot` | no starvation | 45 of 14,400 timed out | **missed** | Timeouts too on 8 cores, and none on 32 |

### Simulated

**Not measured since 0.2.0, except for `hot`.** The last column is not comparable with the simulated one.

| Work | Row | Target | Simulated | Result | 0.1.0, earlier, real processes |
| --- | --- | --- | --- | --- | --- |
| 40 hosts with 3,500 leases die | `storm-40` | 48 s | 54.1 s | **missed** | 46.79 s (46.61 to 46.85)† |
| A lease first asked for long after its holder died, the worst of 50 | `late` | 50 ms | 3.3 ms | met | 5.8 ms (5.4 to 6.6) |
| Churn with one array paused, p99 | `churn-paused` | 10 ms | 3.8 ms | met | 4.2 ms (4.1 to 5.8) |
| With one array slow | `churn-slow` | 10 ms | 3.8 ms | met | 4.4 ms (4.1 to 5.7) |
| Churn, 2,000 a second, p99 | `churn@2000` | | 244 ms | | 9 ms (8 to 22) |
| 200 hot leases, 14,400 requests: starvation | `hot` | none | none, all within 0.9 s, and 1.9 s under any queue | met | none, all within 0.63 s (0.61 to 0.64)† |
| Release to next grant, p99 | `hot` | 100 ms | 39 ms; fair, random and two-lane 73, 48 and 113 ms | met, but **missed** under two-lane | 25 ms (25 to 26)† |
| Idle traffic on an array | `idle` | 4 MiB/s | 2.65 MiB/s | met | 3.5 MiB/s (3.5 to 3.6) |
| A share of a lease that 720 hosts share, p50 | `readers` | | 1.3 ms | | 2.5 ms (2.2 to 2.8) |

### Not measured since 0.1.0

The protocol has changed since, so these say little about today's code.

| Work | Row | Target | 0.1.0, earlier | Result then |
| --- | --- | --- | --- | --- |
| 40 hosts with 3,500 leases die† | `storm-40` | 48 s | 46.79 s (46.61 to 46.85) | met |
| The busiest idle daemon's CPU | `idle` | 0.5% | 0.04% (0.03 to 0.06) | met |
| The largest idle daemon | `idle` | 16 MiB | 14.3 MiB (13.0 to 14.3) | met |
| 2,000 hosts, 500,000 leases, a host with 1,000 dies† | `storm-2000` | 48 s, no resets | 48.33 s (47.93 to 49.87) | **missed in two runs** |
| Cold start of those† | `cold-start-2000` | | 30.1 s (29.1 to 32.2) | |
| Churn on those, 300 a second, p99† | `churn-2000@300` | | 10.1 ms (9.7 to 11.1) | |

A simulation of `storm-40` takes 10 minutes and 27 GiB. With real processes the † rows
need 32 cores, because one machine does the work of every host and array, and `storm-2000` needs over 32 GiB.

## Beside the baseline

    scripts/bench headline
    scripts/bench --lab BASELINE/build/bin/tenure-lab headline

The baseline is textbook Disk Paxos, built from commit `2d8670d`. Both replayed the same workload.
**These figures are of 0.1.0 and its stand-in array, and have not been measured since.**

| Work† | Tenure 0.1.0 | Baseline |
| --- | --- | --- |
| Cold start of 60,000 leases | 0.68 s (0.54 to 0.69) | 72.0 s (71.9 to 72.2) |
| Lone acquire, p50 | 2.86 ms (2.85 to 3.14) | 7.24 ms (7.13 to 7.47) |
| Lone acquire, p99 | 4.07 ms (3.90 to 4.19) | 15.1 ms (14.1 to 16.0) |
| A dead host's 150 leases | All held again after 46.24 s (46.23 to 46.31) | 14 (12 to 19) held again when the run ends, after 60 s |
| Read from an array in that storm | 600 MiB (592 to 600) | 61 GiB |

The baseline saturates the arrays throughout this storm. Its own page has single runs
of other work, among them a storm that it finished in 49.1 s.

## Load and size

**Both plots are of 0.1.0, and have not been measured since.** Release 0.2.0 did worse at 2,000 a second, in the simulator.

![Wait against load](wait-by-load.svg)

The rows are `churn@500` to `churn@2400`. Near 2,400 a second the arrays' bytes ran out, and in some runs
the slowest requests queued for seconds. Below that, the p99 varied more between machines than between rates.

![Wait against cluster size](wait-by-size.svg)

The rows are `lone/100` to `lone/1600`. Both plots show medians.

## Limits

A cluster has up to 3,000 hosts. A host holds up to 4,096 leases, or fewer if names pass 94 bytes, and
can hold or await 16,384 names. The library has the limits on clients.

A host with many leases fills its filter, so peers must read its area to
rule a name out. A few such hosts add up to three round trips. With 80 of 800 hosts holding 1,000 leases
each, the others' cold start took 1.6 s and a lone acquire about 10 ms, on a busy machine.

## At `7169a8af`

Three runs of `scripts/bench main power-loss`, with 800 real hosts on a separate machine with 32 cores. None had a reset. No earlier commit ran beside them.

| Work | Runs |
| --- | --- |
| Failover, the last lease | 38.22, 38.23 and 38.21 s |
| Lone acquire, p50 | 7.35, 9.26 and 7.62 ms |
| Cold start | 1.53, 1.53 and 1.28 s |
| `power-loss`, the last of 60,000 grants | 46.77, 47.33 and 46.94 s |

One earlier run of `power-loss`, on the machine that also runs the tests, took 62.3 s and so missed its target of 55 s. That was not traced.

## What the record of forks costs a cold start

`462efb08` and `e4641db3` ran `scripts/bench cold-start` by turns, on that separate machine. The last of 60,000 grants came after 1.12, 0.95 and 1.02 s, and after 0.96, 0.98 and 0.97 s. No host was reset.

## The fixes since 0.4.0

`462efb08` and `d90d5453` ran `scripts/bench storm lone power-loss` by turns, on that separate machine. No host was reset.

| Work | `462efb08` | `d90d5453` |
| --- | --- | --- |
| Failover, the last lease | 38.21, 38.22 and 38.21 s | 38.21, 38.24 and 38.23 s |
| Read from the death on | 1,006, 1,001 and 994 MiB | 814, 829 and 822 MiB |
| Lone acquire, p50 | 9.67, 9.60 and 9.32 ms | 7.20, 7.17 and 7.47 ms |
| Lone acquire, p99 | 11.77, 11.82 and 11.74 ms | 10.27, 9.74 and 10.01 ms |
| `power-loss`, the last of 60,000 grants | 49.27, 50.54 and 51.47 s | 46.22, 46.52 and 47.16 s |

With the fixes of R951, R952 and R954, `scripts/bench main power-loss stall` ran three times there, with no reset. `462efb08` has no row `main`, so nothing ran beside it.

| Work | Runs |
| --- | --- |
| Failover, the last lease | 38.23 s each time |
| Cold start | 1.65, 1.24 and 1.20 s |
| Lone acquire, p50 | 7.42, 7.39 and 7.32 ms |
| Handover, p99 | 20.71, 19.73 and 18.90 ms |
| `power-loss`, the last grant | 45.83, 49.44 and 48.58 s |
| `stall`: the 2,930 acquires during it | All granted, the slowest after 32.2, 32.2 and 32.1 s |

The manual's figures are those of the last comparison, made in the same way as the first. No host was reset.

| Work | `462efb08` | `4364f4ec` |
| --- | --- | --- |
| Failover, the last lease | 38.26, 38.21 and 38.24 s | 38.28, 38.24 and 38.23 s |
| Read from the death on | 1,006, 998 and 1,001 MiB | 843, 791 and 809 MiB |
| Lone acquire, p50 | 10.12, 9.07 and 9.40 ms | 7.68, 7.60 and 7.55 ms |
| Lone acquire, p99 | 12.68, 11.62 and 12.44 ms | 11.50, 10.61 and 10.59 ms |
| `power-loss`, the last of 60,000 grants | 51.32, 52.42 and 47.80 s | 46.33, 48.41 and 46.28 s |
