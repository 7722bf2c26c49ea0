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

## The first soaks of format 3

Both had seed 1 and default timers, and shared a 32-core machine with a load of 60 to 360. It also had 55,000 [leftover cgroups](../bugs/README.md), which slowed each daemon's start. So neither says much about waits.

| | 120 hosts, 4 rounds, at `48129c9a` | 800 hosts, 12 rounds, at `420ca7fa` |
| --- | --- | --- |
| Promises | Held, over 49,572 grants | Held, over 604,848 grants and 2,446,091 image writes |
| Needless resets | 0 of 19 | **183 of 316** |
| Repairs | 8.6 s | **One of three took 96.5 s** |
| Least leases held through a calm | All | **49,033 of 60,000** |
| The daemons' mean memory, KiB | **2,946 to 3,647** | **4,455 to 6,690** |
| The busy ones' | **3,166 to 4,540** | **5,987 to 16,147** |
| p50 in the calms | 8 to 10 ms | 8 to 35 ms in eight, and **0.3 to 22 s in five** |

Only the larger had the cache of flags and notes. Its memory was highest in the calms with long waits. [N6](../bugs/N6.md) has the cause of the resets that were traced.

## At `069a40cb`

Seed 1, 800 hosts and 12 rounds, with no cache, on a 32-core machine whose load was 30 to 75. It failed.

| Check | Result |
| --- | --- |
| Promises | Held, over 728,033 grants and 2,684,960 image writes |
| Needless resets | **9 of 153:** one after a daemon was away for 29.6 s, four after a stall of 29.3 s, and four on a cut while a replaced disk caught up. None is traced. |
| Repairs | **One of three took 75.6 s** |
| Least leases held through a calm | **59,700 of 60,000,** from the calm after that stall |
| Requests that were neither granted nor busy | **About 300 in each calm** from then on |
| The daemons' mean memory, KiB | **6,221 to 7,077** |
| The busy ones' | **6,861 to 8,026** |
| p50 in the calms | 8 to 17 ms |

## At `b1a09ad2`, and with a first fix of the healing

Seed 1 and 800 hosts, on 8 of 32 virtual cores while the other 24 were full. Those 8 were 70 to 90% busy even in a calm, and stayed full after a disk's loss, so the waits say more about the machine than about Tenure. Both runs failed, and were stopped.

| | `b1a09ad2`, for 1,570 s | With [few hosts checking](../bugs/R931.md), for 1,050 s |
| --- | --- | --- |
| Needless resets: [R320](../bugs/R320.md) to [R322](../bugs/R322.md) | **4 of 83** | **12** |
| Hosts that outlived 36 s of an outage | 2 | 1, whose span had grown by 4 s on the slow arrays |
| The first repair | 33 s | **135 s** |
| That disk was then stale for | **260 s** | **83 s** |
| p50 in the first two calms, and in the later ones | 6 to 8 ms, **5 to 26 s** | 13 to 14 ms, **5 to 15 s** |

In the first, a restored disk was still stale when another was emptied, and the cluster granted nothing from then on.
Walks of the daemons' heaps showed that what they gained was mostly the buffers of reads under way: 1.6 MiB for each disk in an audit, and 0.6 MiB in a ballot.

## At `7169a8af`

Seed 1, 800 hosts and 12 rounds, on 12 of 32 virtual cores while the other 20 were full. Those 12 were about 72% busy in a calm, and 98% in the one recovery that was sampled. So 8 such cores are too few. It failed.

| Check | Result |
| --- | --- |
| Promises | Held, over 626,130 grants and 2,555,603 image writes |
| Needless resets | **20 of 171** |
| Hosts that outlived 36 s with no daemon | **4**, for up to 37.5 s. Their spans had probably grown on slow arrays, which the check does not allow for. |
| Repairs | 40 s, **83 s** and 52 s |
| Least leases held through a calm | **55,483 of 60,000** |
| Requests that were neither granted nor busy | **287 to 636 in each calm** after the first. Most were skipped, as hosts that had been reset needlessly stayed down. |
| The daemons' mean memory, KiB | **6,498 to 7,203** |
| The busy ones' | **8,989 to 9,558** |
| p50 in the calms | 8 to 18 ms in nine, and **0.9 to 13 s in four** |

| Resets | When | Cause |
| --- | --- | --- |
| 13 | 29.3 to 30.4 s into an outage, within a minute of a slow array beside a missing or stale one | Their last renewals were 4 to 5 s old as it began, which fits the thin pulses of [Z1](../bugs/Z1.md). |
| 3 | About 3 s after a stall had ended, or the daemon was back | The renewal took that long. |
| 4 | On a cut from one disk, while another was empty | The repair had not begun 38 s after it was asked for, as one of the other two was slow for 26 s. The host that ran it was then cut off: [K107](../bugs/K107.md). |

Between 50 s and 1,000 s, two idle daemons' live heaps grew by 0.4 and 1.1 MiB. Part was blocks that stop at one for each 32 host IDs, and part was buffers of reads under way.

## With ripening, votes and the census

Seed 1, 800 hosts and 12 rounds, on a virtual machine of 32 cores that lost about 1.5 to its neighbours. The code was that of `bcf08cf9`, with the census and the drain for a lock disk's port.
The library that skews clocks was missing, so every clock ran true. Two earlier tries ended at 101 s for that set-up's sake. **It failed, and every host was reset at 2,042 s.**

| Check | Result |
| --- | --- |
| Promises | Held, over 516,355 grants and 1,857,304 image writes |
| Needless resets before 2,042 s | **1 of 108.** Its daemon was dead for 29.5 s, just after all arrays had been slow: [Z1](../bugs/Z1.md). |
| p50 in the first ten calms | 6.0 to 7.4 ms |
| p99 | 10 to 32 ms in eight, and **413 and 917 ms** |
| Memory, descriptors and the last repair | Not judged, as no process lived to the end |

The lab was at fault. It asked for disk 0 to be voted out, which was rightly refused for 170 s, as some hosts were cut off from another. It went on asking after it had added that disk again.
So a working disk was kept out for good, and a stall of 52 s on another was then the loss of a majority. The lab now gives such commands in turn, and drops one that a later one has overtaken.

An operator can make the same mistake. A disk that is kept out saves nobody, though every host can reach it.

## At `66bfd809`, on two seeds

800 hosts and 12 rounds each, side by side on a virtual machine of 32 cores, with 16 for each. About half of those were idle. Two such labs need more process IDs than the machine has, so seed 7's hosts kept no threads in reserve.
A first try of seed 7 with those threads could not start. Neither seed was chosen for its outcome. **Both failed.**

| Check | Seed 1 | Seed 7 |
| --- | --- | --- |
| Promises | Held, over 652,886 grants and 2,627,556 image writes | Held, over 710,637 grants and 2,644,139 image writes |
| Needless resets | **9 of 149** | **32 of 212** |
| Repairs | 32.6, **65.7** and **74.3 s** | Up to 30.6 s |
| Least leases held through a calm | All 60,000 | **58,500** |
| Requests in a calm that were neither granted nor busy | None | **Up to 125** |
| p50 in the calms | 5.9 to 6.7 ms | 5.7 to 6.5 ms |
| p99 | 9.0 to 17.3 ms | 8.2 to 20.9 ms |
| The daemons' mean memory, KiB | **6,852 to 7,965** | **6,690 to 7,880** |
| The busy ones' | **7,945 to 9,325** | **7,906 to 9,350** |
| Descriptors | Flat | Flat in each process that lasted |

Seed 7's missing leases are 75 for each of the 20 hosts that were reset though they had to last the hour. Nothing starts those again, so their requests went unanswered too.

| Resets | When | Cause |
| --- | --- | --- |
| 5 and 10 | While arrays were slow or just afterwards, up to 3 s before the outage or hang that a host must ride out was over | Pulses were thin: [Z1](../bugs/Z1.md). One log of each run was read, and the others fit by their times. |
| 22, on seed 7 | 4 to 6 s after an outage of 29 s had ended, with one disk replaced and another at 2,000 IOPS | [Z1](../bugs/Z1.md) too. In the log that was read, the overdue pulse was saved 2.8 s after the cut ended. It kept its old date, and the next needed more than the 2 s that were left. |
| 4, on seed 1 | On a cut from one disk, while another was empty | The second late repair: [K107](../bugs/K107.md) |

[N8](../bugs/N8.md) has what the heaps held.

## At `23468b12`, with the fixes of rollbacks

The same set-up on another such machine. Seed 8 had `--changes --rounds 8`, and no threads in reserve. **Both failed.** No log of these was read, so their resets are not traced.

| Check | Seed 1 | Seed 8, while disks change |
| --- | --- | --- |
| Promises | Held, over 634,814 grants and 2,597,515 image writes | Held, over 678,148 grants and 2,550,512 image writes |
| Needless resets | **20 of 160** | **5 of 170,** on a cut from one disk soon after a late repair of another |
| Repairs | **Two late, of up to 76.7 s,** as before | **One of two took 71.4 s** |
| Least leases held through a calm | **59,325** | All 60,000 |
| p50, in the first calms and the last | **6.7 and 9.4 ms** | **6.3 and 8.4 ms** |
| p99 | **10.8 and 25.1 ms** | **9.4 and 37.2 ms** |
| The daemons' mean memory, KiB | **6,533 to 7,585** | **7,400 to 8,578** |
| The busy ones' | **7,530 to 8,837** | **8,044 to 9,821** |
| Descriptors | Flat in each process that lasted | **One daemon gained 7** |
| Changes of disks | | Four growths in 88 to 139 s, four shrinks in 40 to 46 s, and four replacements in 133 to 211 s |

The smaller notebook saved about 350 KiB for each daemon, and did not lessen the growth. Whether the machine or the code made the waits longer is not known.
