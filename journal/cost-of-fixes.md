# What the fixes of 0.3.0 cost

Release 0.2.0 (`f5355df`) and `f6c5b68` ran `scripts/bench storm cold-start lone churn handover` in turn, three times each, with 800 hosts as real
processes on a separate machine with 32 cores. Nothing was tuned or left out. No run failed or had a reset.
[Performance](results/performance.md#with-real-processes) has the method and 0.3.0's figures.

| Work | 0.2.0, median and range | 0.3.0's median against it | Its worst run against that median |
| --- | --- | --- | --- |
| `storm`, the last lease | 46.23 s (46.22 to 46.23) | The same | The same |
| `storm`, read from an array | 1,408 MiB (1,332 to 1,734) | 17% less | 17% less |
| `cold-start` | 0.69 s (0.67 to 0.70) | 22% longer | 30% longer |
| `lone`, p50 | 3.78 ms (3.49 to 4.05) | **93% longer** | 98% longer |
| `lone`, p99 | 11.9 ms (11.4 to 12.3) | 20% shorter | 18% shorter |
| `churn`, p50 | 5.53 ms (4.28 to 8.38) | **67% longer** | 69% longer |
| `churn`, p99 | 17.7 ms (17.7 to 18.3) | 8% shorter | 6% shorter |
| `churn`, refused as busy, of 14,941 | 188 (182 to 192) | 23% more | 24% more |
| `handover`, p50 | 6.55 ms (6.51 to 6.94) | **101% longer** | 114% longer |
| `handover`, p99 | 20.6 ms (20.4 to 21.1) | 15% longer | 20% longer |

All 697 handovers took place in every run, and the slowest took 32.3 ms against 0.2.0's 26.4.
Both releases missed the targets of the lone acquire, the p99s of churn and handovers, and the storm's bytes.

## An earlier comparison, without handovers

Release 0.2.0 (`f5355df`) and `f906dc9` ran `scripts/bench` in turn, three times each, with 800 hosts as real processes on a separate machine with
32 cores. Nothing was tuned, and no run had a reset.

| Work | 0.2.0, median and range | 0.3.0 against it |
| --- | --- | --- |
| `storm`, the last lease | 46.25 s (46.23 to 46.26) | The same |
| `storm`, read from an array | 1,679 MiB (1,527 to 1,917) | 34% less |
| `cold-start` | 0.64 s (0.62 to 0.65) | 25% longer |
| `lone`, p50 | 3.92 ms (3.78 to 3.95) | **93% longer** |
| `lone`, p99 | 11.8 ms (11.5 to 12.6) | 19% shorter |
| `churn`, p50 | 5.05 ms (4.01 to 5.34) | **82% longer** |
| `churn`, p99 | 18.6 ms (17.1 to 18.6) | 13% shorter, but 42% longer in one run |

At `ab48922`, three runs of `lone` had a p50 of 4.35 ms (4.33 to 4.84) beside 0.2.0's 3.52. The likely cause of the rest is [O3](bugs/O3.md)'s cap, which splits a read of the table in two.

## An earlier comparison, which met a stall

Release 0.2.0 (`f5355df`) and `c5a032e` ran `scripts/bench` in turn, three times each, with 800 hosts as real processes on a separate machine with
32 cores. Nothing was tuned. These are medians.

| Work | 0.2.0 | 0.3.0 against it |
| --- | --- | --- |
| `storm`, the last lease | 46.24 s (46.14 to 46.27) | The same in one run. **Two runs recorded no failover.** |
| `storm`, read from an array | 1,928 MiB (1,626 to 2,078) | 39% less, in that run |
| `cold-start` | 0.66 s (0.64 to 0.72) | 24% longer, and nearly 7 times as long in one run |
| `lone`, p50 | 3.71 ms (3.66 to 4.56) | 20% longer, within the range |
| `lone`, p99 | 12.1 ms (11.6 to 13.2) | **240 times as long** |
| `churn`, p50 | 8.77 ms (4.18 to 10.30) | Within the range |
| `churn`, p99 | 18.4 ms (17.2 to 41.9) | **250 times as long** |
| `handover`, p50 | 6.49 ms (6.36 to 6.80) | 61% longer |
| `handover`, p99 | 21.8 ms (18.5 to 21.9) | **200 times as long** |
| `handover`, how many took place | 697 in each run | 378 (278 to 421). None was counted as failed. |
| The slowest of the first 60,000 grants, in nine runs | 0.045 s (0.038 to 0.214) | **270 times as long** |

No run that gave figures had a reset or broke a promise. The two storms without a failover ended `scripts/bench` before it printed their resets.
Here 0.2.0 itself missed the targets of the lone acquire, the p99s of churn and handovers, and the storm's bytes, by more than when it was released.

### The stall

The first grants stall for seconds, and the timed work begins meanwhile. So these runs cannot say what the fixes cost a settled cluster.

- In four short storms (`tenure-lab generate storm --settle 6 --length 12`) the slowest first grant took 0.045, 12.3, 11.4 and 9.5 s.
  All read about the same from the arrays, and none had a reset. The slow ones used 60% more CPU, and a few renewals were late.
- In one of them the victim's daemon had logged a grant, but its client had no answer when it was killed. So the report had no failover, as in the two full storms.
- In three more starts, `ps -eLo stat,wchan,comm` found about 70% of the running or blocked threads to be daemons in `do_rmdir`. Most others were daemons looking up paths.

The likely cause is that 800 daemons contend for one folder of cgroups, which hosts with a kernel each would not. That was later confirmed and fixed: see [O14](bugs/O14.md).
On each of the three fresh machines, the first lab of 0.3.0 was quick. So look first at `cgroupfs::survey`, in which a daemon removes the
cgroups under `tenure-ledgers` whose holders have gone: after an earlier lab, all 800 may try to remove the same ones while their grants wait.
