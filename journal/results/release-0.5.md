# The figures of release 0.5.0

[Performance](../../docs/reference/performance.md#method) has the method. Every run is here, in its order, with seed 1. No host was reset, and the checker found no promise broken.
Each section ran on one virtual machine with 32 cores (AMD EPYC) and 128 GiB that did nothing else. Release 0.4.1 is `9ee57ad1`. Cells give each run.

## The peers, at `66bfd809`

    scripts/bench-peers --hosts 3 100 --disks 3 --seconds 2 --repeats 1

The four ran by turns. The machine lost 0.5 to 2 cores to its neighbours, most of all in the first round, and all three systems were about half as fast as [on another day](release-0.4.md#beside-the-first-version-and-the-peers).

| Work, and hosts | 0.4.1 | `66bfd809` | sanlock 3.8.5 | etcd 3.4.23 |
| --- | --- | --- | --- | --- |
| Lone acquire, p50, ms, 3 | 8.46; 2.20; 1.71 | 6.64; 2.30; 2.23 | 7.87; 5.98; 4.48 | |
| The same, 100 | 2.32; 3.31; 3.01 | 6.72; 2.65; 3.23 | 5.08; 5.60; 4.74 | |
| Lone acquire, p99, ms, 3 | 26.6; 10.9; 6.3 | 13.9; 12.7; 15.6 | 24.0; 21.7; 10.2 | |
| The same, 100 | 5.07; 15.2; 17.2 | 299; 11.7; 17.3 | 17.0; 25.6; 20.1 | |
| 150 leases, ms, 3 | 56.8; 19.9; 13.0 | 56.2; 27.1; 25.5 | 845; 528; 538 | |
| The same, 100 | 17.4; 27.0; 26.8 | 64.1; 23.1; 21.1 | 544; 595; 588 | |
| Pairs a second, 3 | 1,437; 4,051; 5,336 | 1,450; 6,572; 3,512 | 174; 310; 233 | 4,385; 4,371; 4,004 |
| The same, 100 | 934; 620; 725 | 507; 807; 842 | 365; 367; 340 | The same |

## Changes and guests, at `66bfd809`

Each ran once. Release 0.4.1 has none of the first two rows' commands.

| Command | Cores lost to neighbours | Result |
| --- | --: | --- |
| `scripts/bench new-disks` | 0.1 | Grow 75 s, shrink 43 s, and three replacements 110, 112 and 114 s. 119,502 granted and 443 busy: p50 8.82, p99 30.54, worst 144.84 ms. |
| `scripts/bench --from 0.4.1/bin upgrade` | 6.1 | The level rose in 12 s. 25,175 granted and 165 busy: p50 22.16, p99 2,964, worst 5,141 ms. **Missed** the p99. |
| `scripts/guests one-host` | 2.0 | 150 guests ran 1.24 s after the failover time, on 63 hosts. `capacity` took 1.23 s and 83 MiB, and 1.09 s with `--lose rack`. |
| `scripts/guests power-loss` | 0.6 | 60,000 guests ran 99.81 s after the boot, which **missed** 90 s, and 37.39 s after the first start. |
| `scripts/guests looks` | 2.0 | 28 looks during a failover each had every guest once. No renewal was late, and the daemon never woke over 0.25 s late. |

| Command in `looks`, five times each | Median, s | Worst, s | MiB | Reads; MiB read |
| --- | --: | --: | --: | --- |
| `guests` | 0.706 | 0.863 | 84 | 981; 12.6 |
| `guests --json` | 0.982 | 1.248 | 92 | 849; 7.5 |
| `guests --problems` | 0.643 | 0.664 | 83 | 846; 7.4 |
| `status` | 0.057 | 0.142 | 12 | 157; 17.9 |
| `status --json` | 0.964 | 1.084 | 108 | 978; 20.6 |
| `who` | 0.043 | 0.060 | 13 | 24; 2.3 |
| `lost` | 0.014 | 0.019 | 12 | 2; 0.1 |
| `metrics` | 0.015 | 0.022 | 12 | 0 |
| `top`, for 100 s | | | 115 | 28.2; 0.65 a second |

## Faults and overload, at `c38fce8c`

The newer commit's workloads were replayed by each release's own lab, with `scripts/bench --lab`. The machine lost under 0.2 cores, but 1.6 in 0.4.1's second `churn@3000`. Waits are in ms.

| Row | Figure | 0.4.1 | `c38fce8c` |
| --- | --- | --- | --- |
| `array-slows` | p99 before | 21; 21; 20 | 20; 20; 20 |
| | p99 in the first 3 s | 1,240; 1,268; 1,239 | 6,661; 5,172; 5,158 |
| | p99 from then on | 1,138; 764; 806 | 2,720; 1,736; 1,972 |
| | p99 as it heals | 323; 743; 653 | 19; 19; 19 |
| `churn@3000` | p50 | 2,734; 2,784; 2,708 | 2,667; 2,667; 2,678 |
| | p99 | 4,558; 4,635; 4,451 | 4,385; 4,438; 4,369 |
| | Worst | 15,103; 12,848; 15,012 | 14,857; 14,279; 14,390 |
| | Granted, of 44,764 | 28,748; 28,609; 28,708 | 28,895; 29,030; 28,955 |
| | Still open at the end. The rest were busy. | 304; 261; 230 | 253; 240; 240 |
| `stall` | Worst of the 2,930 asked for during it, all granted | | 32,052; 32,226; 32,129 |
| | p50 of the 1,004 after it | | 15.10; 15.73; 15.66 |
| | Their p99 | | 1,959; 1,909; 1,866 |
| `array-stalls` | p99 before, in the first 10 s, from then on, and as it heals | | 20, 4,120, 21, 622 |
| `array-restarts` | The same | | 20, 2,830, 20, 19 |
| `one-slow` | Failover, and the p99 after the trouble | | 45.49 s, 10.2 |
| `tripled` | Failover, and grants a second | | 44.70 s, 2,921 |
| | During it | | 175,233 granted and 41,028 unavailable: p50 2,744, p99 14,012 |
| | From 5 s after it | | p50 8.90, p99 18.17 |

## The main job, at `7275d41d`

This commit has the fix of [F200](../bugs/F200.md), which those above lack. That fix adds waits beside a missing disk, and the rows with a sick array were not run again. The fixes of F202 and F300, and a few others, came later still.

| `main`, by turns | 0.4.1 | `7275d41d` |
| --- | --- | --- |
| Cores lost to neighbours | 0.9; 0; 0 | 0.9; 0; 0 |
| Death to the last of 150 leases, s | 38.24; 38.23; 38.26 | 38.20; 38.21; 38.24 |
| Read from the busiest array from the death on, MiB | 932; 921; 906 | 878; 888; 877 |
| Most leases won by one racer | 3; 2; 3 | 3; 3; 3 |
| Cold start of 59,925 leases, s | 2.51; 1.56; 1.60 | 3.05; 1.91; 1.79 |
| Lone acquire, p50, ms | 8.30; 6.78; 7.31 | 7.95; 7.29; 6.92 |
| Its p99 | 10.60; 8.55; 9.48 | 10.84; 9.41; 9.04 |
| Handover, p50, ms | 14.22; 11.74; 13.22 | 13.54; 12.80; 12.34 |
| Its p99 | 22.96; 18.86; 19.86 | 21.62; 19.78; 19.22 |

The rows of 2,000 hosts ran on the newer commit alone.

| Row | Run | Cores lost | Result |
| --- | --: | --: | --- |
| `fleet-racers` | 1 | 4.9 | 38.21 s. The others' p99 in ms, while the racers ask, wait, take over, lose and are refused: 5,860, 1,164, 333, open, open |
| | 2 | 0 | 38.36 s; 239, 12, 465, 42, 373 |
| | 3, with `--profile` | 0.4 | 38.20 s; 203, 12, 346, 812, 703 |
| `fleet-half` | 1 | 3.0 | **Unfinished** as the run ended, 70 s after the deaths: 7,496 leases were not held again, and 3,889 requests were open. |
| | 2 | 15.1 | **Unfinished:** 3,177 leases were not held again, and 94,571 requests were open. |
| | 3 | 0 | 48.61 s |
| `fleet-cold-start` | 1; 2; 3 | 0.3; 7.7; 2.1 | All 300,000 granted, the last after 28.49; 38.80; 26.21 s |
| `fleet-five-minutes` | 1 | 0.1 | 300,235 granted: p50 5.37, p99 10.35, worst 20.01 ms. Each took 96 KiB and 19.7 requests. |

`power-loss`, and `storm` by itself, were not run. `main` ends with the same storm.

## The storm and a power loss, at `39d014ae`

    scripts/bench storm
    scripts/bench power-loss

The storms ran by turns. The machine lost up to 1.2 cores.

| Row | 0.4.1 | `39d014ae` |
| --- | --- | --- |
| `storm`, the last lease, s | 38.24; 38.12; 38.30 | 38.22; 38.25; 38.23 |
| `power-loss`, the last grant, s | | 69.18; 69.27; 68.02, which **missed** 55 |
