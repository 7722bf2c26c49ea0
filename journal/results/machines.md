# Results of 0.1.0 on 14 machines

These are as the manual of release 0.3.0 gave them, so "today" means that release.

## Figures

These are from 14 AMD EPYC **virtual machines with tunnelled networking**, on shared hypervisors: three with 4 cores
for the disks, ten with 2 cores for 80 hosts each, and a hub. The tunnels use those cores, and are slower than a
real network. Speeds vary between runs, and processors between machines by up to a factor of 2.

The workloads are the rows of `scripts/bench`, whose `--out` keeps their files, and
`generate boot --settle 6`. The commit is `d296982`, or `aaf9a84` for rows marked †. Every run held all six promises
with no resets, and skew excused nothing.

| Row | Figure | Each run | Skew bound | One machine, roughly |
| --- | --- | --- | --- | --- |
| `storm` | Failover | 46.29, 46.38, 46.31 s | 6 ms | 46.4 s |
| `cold-start` | Last grant | 0.93, 1.06, 0.96 s | 6 ms | 0.6 s |
| `stall` | Slowest grant, in a stall of 25 s | 26.4 s | 11 ms | 26 s |
| `boot` | Last join of 500 hosts that restart | 45.2 s | 4 ms | Not run |
| `power-loss`† | Last grant | 51.7 s | 10 ms | 49 s |
| `join`† | The last of 500 | 4.5 s. Three runs on earlier commits **missed** 5 s, by up to 0.9. | 4 ms | 2.4 s |
| `lone` | p50 | 12.1 ms, which **misses** 2.5 ms | 6 ms | 2.3 ms |
| `churn` | p50 | 12.9, 12.9, 13.1 ms | 14 ms | 2.6 ms |
| | p99 | 31.0, 32.4, 34.3 ms, which **miss** 10 ms | | 4 ms |

**The bottleneck is the time that the table takes on the wire.** An acquire writes to two disks, and then reads 534 KiB
from each. These machines fell into two groups with a slow path between them, so it mattered which group a host was in.
Hosts near two disks sometimes read a far one, and then took as long as the others. At `f0be468`:

| p50, in ms | Hosts near two disks (3 machines) | Hosts near one (7 machines) |
| --- | --- | --- |
| Bare TCP: a small round trip to two disks | 0.7 to 0.8 | 1.1 to 1.3 |
| Bare TCP: a table from each of them | 2.7 to 2.9 | 8.2 to 8.9 |
| The stand-in's latency, twice, and one sync of 0.1 to 0.2 | 1.3 | 1.3 |
| What is left for Tenure, the lab and NBD | 0.7 to 1.2 | Up to 1.5 |
| A lone acquire | 5.7 to 5.8 | 10.9 to 12.9 |

So expect an acquire to take two round trips, and the time to carry about 1.4 KiB for each host in the cluster.
On paper, that is 0.9 ms for 800 hosts at 10 Gbit/s, and 9 ms at 1 Gbit/s.
The journal has what else was tried.

## Real faults

These were made outside the lab, on the same machines. The 800 hosts held 60,000 leases, and made 100 acquires a second
on 2,000 names, with image writes. On one machine, 80 guests wrote twice a second while two rivals waited for
each lease. All six promises held, with promise 5 judged for every loss of a majority, and no write was late.
Figures are for `d296982`, and in brackets for `aaf9a84`. Rows marked † were run only on the latter.

| Fault | Resets | What clients saw |
| --- | --- | --- |
| Every host is cut off from every disk for 25 s: both ways, only requests, or only answers | 0 | No grant meanwhile. From 2.1 s (2.5) after the heal, new calls took under 0.5 s. |
| One disk is cut off for 50 s | 0 | p99 46 ms (150) |
| A round trip of 20 to 30 ms, and 2% loss each way, for 45 s | 0 | p50 90 ms (102), p99 573 ms (624) |
| Wall clocks step an hour, some forward and some back, and return | 0 | p99 27 ms (74) |
| One disk's machine loses power for 5 s | 0 | In the 20 s after its return, p99 96 ms (2.6 s, with 42 calls refused) |
| All three do | 0 | No grant meanwhile. From 4.6 s (10.6) after their return, new calls took under 0.5 s. |
| One does under `--no-sync`, and forgets its last acknowledged writes† | 0 | All 800 hosts logged the loss, and no call was refused. |
| The guests' machine is cut off for 60 s | Its 80 | The last guest's lease moved 43.1 s (43.4) after the cut. |
| `fast`: the first row's three cuts, for 15 s† | 0 | As in the first row |
| `fast`: the guests' machine gets no answers for 35 s, but its writes land† | Its 80 | The last guest's lease moved 26.7 s after the cut. |
| `fast`: no host gets answers for 16 s, which is past the limit† | 21 of 720 | |

The skew bound was at most 27 ms (28), and 56 ms in the `fast` run, where one cut included the hub.

These figures are all of release 0.1.0's protocol, in which every host audited a returning disk at once. In one return of ten, that silenced some
connections to a healthy disk for up to 14 s, and 30 hosts refused calls. None was reset. Most hosts now
take a peer's word instead, which has not been measured on these machines.
