# Results of the soak, before 0.2.0

These are as the manual of release 0.3.0 gave them, so "today" means that release.

One full run each, on an 8-core virtual machine, at `34f2c2d`. **All three fail,** though every promise held.

| | `--seed 1` | `--seed 2` | `--seed 1 --timers fast` |
| --- | --- | --- | --- |
| Promises | Held, over 817,604 grants | Held, over 831,930 grants | Held, over 485,198 grants |
| Resets, and those not called for | 238, **3** | 189, **7** | 173, **6** |
| Calms in which some of the 60,000 leases were not held, of 13 | **7** | **5** | **9** |
| A daemon's growth on average, and a busy one's | 227, **937** KiB | **279**, 495 KiB | 156, **1,006** KiB |
| A wait in the last calms, p50 and p99 | 3.9 and 8.3 ms, but **32 unanswered** in one calm | 3.3 and 6.4 ms | 3.1 and **568** ms |

The needless resets are of two kinds. In one, a host lacks a second disk while a replaced or restored one catches up. In the other, a daemon is away for 24.75 s
while one disk is stalled and another is slow. The causes have not been traced. That commit also made hosts give way to false takeovers,
which kept some requests waiting for a minute. `606439c` mends that, and has had only seven rounds with `fast` timers.
Those had no needless reset, held every lease and kept their waits, but **failed** as the busy daemons grew by 722 KiB.
