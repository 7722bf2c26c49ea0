# The figures of release 0.4.0

[Performance](../../docs/reference/performance.md#method) has the method. Every run is here, in its order, with seed 1. The six promises held in all of them.
[Earlier runs](dense.md) took all 120,000 leases at once, which stalled 0.3.0's cold start and spoilt its other figures. So `main` takes them in two halves.

## Beside 0.3.0

| `main` and `outage-churn` | 0.3.0 (`8d02686`) | `edcc100b` |
| --- | --- | --- |
| Death to the last of 150 leases, s | 46.22; 46.25; 46.22 | 38.23; 38.21; 38.20 |
| Read from the busiest array from the death on, MiB | 1,266; 923; 984 | 949; 901; 926 |
| Most leases won by one racer | 3; 3; 3 | 3; 2; 3 |
| Racers' requests with no answer at the end | 59,904; 51,085; 58,311 | 0; 0; 0 |
| Cold start of 59,925 leases, beside the victim's 150, s | 1.00; 1.00; 0.98 | 1.22; 1.19; 1.21 |
| Lone acquire, p50, ms | 7.17; 7.89; 6.82 | 7.49; 7.37; 7.03 |
| Lone acquire, p99, ms | 10.03; 9.41; 8.64 | 9.75; 9.25; 9.01 |
| Handover, p50, ms | 13.25; 13.49; 13.47 | 12.60; 12.51; 12.04 |
| Handover, p99, ms | 25.59; 20.32; 21.88 | 19.65; 20.41; 17.97 |
| Hosts reset by a stall of 30 s | 153; 185; 167 | 0; 0; 0 |
| Churn's p99 from 15 to 20 s after it, ms | 2,625; 2,795; 2,374 | 73; 76; 76 |

**The cold start is a fifth slower than 0.3.0's.** A lone acquire is no quicker, and the handovers' ranges touch.

| Under churn, at `edcc100b`, with no reset | Runs |
| --- | --- |
| `stall-churn`: churn's p99 from 15 to 20 s after, ms | 47; 45; 49 |
| `storm-churn`: the last lease, s | 38.22; 38.18; 38.20 |
| Its churn's p99, ms | 727; 650; 491 |
| `boot-churn`: the last join, s | 55.9; 45.2; 45.9 |
| The last of its 75,000 leases, s | 56.07; 55.90; 56.11 |
| Its churn's p99, s | 9.2; 10.2; 11.1 |

## Single runs before the last changes

| Row | Commit | Result | Target |
| --- | --- | --- | --- |
| `storm-fast`; `storm-patient` | `462efb08` | 24.19 s; 78.34 s | 24.5 s; 79 s |
| `storm-quick` | `462efb08` | 9.59 s. The 1,000 acquires a second beside it had a p99 of 387 ms. | 10 s |
| `tenure fence`, with 799 racers | `462efb08` | It returned after 4.97 s, and the last lease moved after 7.13 s. | 10 s |
| `lone-silent`; `handover-silent`, p99 | `462efb08` | 12.3 ms; 27.9 ms, **missed** | 20 ms |
| `lone-far`; `handover-far`, p50 | `462efb08` | 8.9 ms; 14.5 ms, both **missed**. The p99s were 205 and 169 ms. | 5 ms |
| `tenure status`; `who`; `run`, from exit to release | `462efb08` | 26 ms; 23 ms, **missed**; 75 ms, **missed** | 500; 20; 10 ms, on 2,000 hosts |
| `ride-out-quick` | `462efb08` | No reset | None |
| `ride-out`, twice | `462efb08`; `13b710c8` | **3 resets**; none | None |
| `ride-out-fast` | `13b710c8` | **5 resets** | None |
| `ride-out`; `ride-out-fast` | `6bbd92b1` | No reset | None |
| `ride-out-patient` | `86badb10` | No reset | None |
| `lone`, p50; `storm-churn`; `boot-churn` | `6bbd92b1` | 6.93 ms; 38.17 s; 55.62 s | |

- **The five resets were of hung hosts,** 5.8 s into a hang of 6 s that came 15 s after an outage. The times of the other three were not kept. The five fit hosts that still pulsed at the slow pace:
  1.75 s after a renewal, the feeding rule allows a timeout of only 6 s. That was not confirmed, and the simulator did not show it. `6bbd92b1` has the fix for [N6](../bugs/N6.md), with which pulses seldom thin out before the span has grown.
  One clean run of each row is weak evidence, as `ride-out` had one before the fix too.
- On a machine that other jobs overloaded, `ride-out/60@100` reset 30 hosts at `462efb08`. The three whose logs were read had found the disks 1.6 to 2.1 s slow as an outage began.
- `tenure run` looks at [every process on the machine](../lone-acquires.md), and the lab's has those of 800 hosts.

## Beside the first version and the peers

`2d8670d` played `headline`, which has 60,000 leases and time for its cold start. `19b7aa40` played `main` by turns with it, on another machine of the same kind. Protocol fixes followed that commit, and were not timed.

| Work | `2d8670d` | `19b7aa40` |
| --- | --- | --- |
| Failover of 150 leases | 16; 15; 22 had moved at the end | 38.24; 38.21; 38.22 s |
| Read from the busiest array, MiB | 62,293; 62,276; 62,352 | 918; 911; 920 |
| Cold start of 60,000, s | 72.02; 71.98; 71.98 | 1.23; 1.21; 1.21 |
| Lone acquire, p50, ms | 7.58; 7.92; 7.30 | 7.13; 6.98; 7.26 |
| Lone acquire, p99, ms | 14.48; 15.54; 14.15 | 9.32; 9.04; 8.97 |
| Handover, p99, ms | | 18.46; 19.67; 20.55 |

The peers ran beside `19b7aa40`. Their failovers, which mostly wait, shared the machine with the first version's lab.

| Work, and hosts | Tenure | sanlock 3.8.5 | etcd 3.4.23 |
| --- | --- | --- | --- |
| Failover, s, 20 | 38.2; 38.1; 38.0 | 108; 109; 110 | |
| Lone acquire, p50, ms, 3 | 1.76; 1.73; 1.64 | 3.94; 4.96; 4.20 | |
| The same, 100 | 1.99; 1.97; 1.99 | 4.44; 4.79; 4.29 | |
| Lone acquire, p99, ms, 3 | 6.58; 7.10; 7.34 | 5.09; 6.59; 6.38 | |
| The same, 100 | 2.64; 2.93; 2.76 | 6.47; 6.43; 7.06 | |
| 150 leases, ms, 3 | 14.4; 13.0; 12.5 | 324; 311; 361 | |
| The same, 100 | 14.0; 13.3; 13.5 | 242; 237; 268 | |
| Pairs a second, 3 | 6,961; 7,796; 7,872 | 444; 414; 433 | 8,623; 8,227; 8,995 |
| The same, 100 | 1,377; 1,837; 1,716 | 675; 648; 719 | |

**Tenure has lost ground since [0.1.0](peers.md),** which ran on another machine. A batch was 90 times as quick as sanlock's, and is now 18 to 25. Three hosts had 2.6 times etcd's rate, and now have 0.9.
0.1.0 also kept up with churn of 2,000 a second, with half the leases, where 1,500 now queues. None of this was profiled.
