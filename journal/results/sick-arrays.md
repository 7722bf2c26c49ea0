# Results on sick arrays, before 0.3.0

These are as the manual of release 0.3.0 gave them, so "today" means that release.

Each figure is one run, on seed 1, at `606439c`. Real processes ran on one 8-core virtual machine for each policy, and those marked † at `34f2c2d`.
A takeover that meets a bout of errors can lose 15 s, so rows with such bouts vary by that much from one commit to the next. Misses are in bold.
The rows have not all been run since ballots read every disk. O13 has newer figures for `one-away` and `two-slow`.

## From a host's death to the last of its leases, in seconds

| Row | Target | Simulated: fifo, fair, random, two-lane | Real: fifo, fair |
| --- | --- | --- | --- |
| `narrow` | 49.0 | 45.6, 46.0, 46.3, 45.9 | 46.2, 45.1 |
| `one-away` | 50.9 | 50.1, 49.2, **59.9**, 45.5 | 45.3, 50.1 |
| `one-slow` | 60.3 | 49.9, 51.1, 50.8, 50.5 | 51.3, 51.2 |
| `two-slow` | 64 | 61.2, 52.5, 54.2, **70.4** | 61.0, 56.8 |
| `tenth` | 55 | 47.4, 50.9, 50.6, 49.7 | 47.5, 50.7. Fair had **missed** in three runs at earlier commits. |
| `slow-writes` | 94 | 64.3, 63.0, 62.4, 63.1 | 63.8, 62.9† |
| `one-narrow` | 60 | 47.0, 47.6, 46.8, 47.1 | 47.0, 46.8† |
| `narrow-restart` | 60 | 46.3, 46.3, 46.3, 46.3 | 46.3, 46.2† |
| `slow-then-away` | 60 | 59.3, 51.1, **70.3**, **63.0** | 56.6, 55.9† |
| `slow-restarts` | 60 | 57.8, 58.7, 58.2, 59.1 | **60.5**, **68.7** |
| `flapping` | 60 | 54.6, 54.7, **60.5**, 56.0 | 51.4, 52.6† |
| `dense-victim` | 60.3 | 49.9, 50.5, 50.8, 51.1 | 51.5† under fifo |
| `dense-failover` | 60 | 46.2, 46.3, 46.2, 46.3 | 46.2† under fifo |

## Needless resets

Only `starved-quick` under the fair queue resets hosts: **3** in the simulator, and none with real processes. So does the soak.
That row gives each host two requests a second, and answers the first at once. An array that serves hosts by turns can then keep one that has read a whole table waiting for 35 s.

## Other work

| Row | Target | Simulated: fifo, fair, random, two-lane | Real: fifo, fair |
| --- | --- | --- | --- |
| `steady-pause`, `steady-absence`, `steady-repair`: the worst p99 | 100 ms | 8 ms under each | 37, 53 ms† |
| `steady-split`, p99. The misses come as the cut ends. | 100 ms | **336**, 68, **323**, 52 ms | 58, 56 ms† |
| `starved`: spare capacity used | 25% | 26, **24**, **23**, **just under 25%** | **24**, **23%** |
| `starved-quick`: the same | 25% | 50, 52, 48, 46% | 48, 48% |
| Both: p99 from 5 s after the trouble, while the restarted daemons compare the disks | 100 ms | **6 to 14 s** | **12 to 15 s** |
| The failover rows: the same | 100 ms | 25 ms at most | 35 ms at most |
| `slow-boot`: the last join | 120 s | 113, 95, 115, 111 s | 99, 91 s† |
| `hot-split`, p99 | 500 ms | **1.5 s** under fifo: see O11 | |
| `standby`, release to grant | 1 s | 0.45, 0.45, 0.66, 0.45 s | 0.60 s† under fifo |
