# What a grant and a release cost their own host

## The problem

The rules that keep a lease until its writes have ended had grown slow. Under load, a loop device's release took over a second where 0.4.1 took 40 ms. A file that has no count, as on NFS, took half of that.
A bare name's acquire took 10 ms, where one with no image disks took 1.6.

All figures are medians of 8 to 40 rounds, with the builds taking turns. The machine was a 32-core virtual one with a load of 45 to 70, about 1,000 processes, 9,000 descriptors and 56,000 mappings.
That load moves a figure by a third between runs, so compare only within a row.

## What each change gained

| Change | Work | Before, ms | After, ms |
| --- | --- | --: | --: |
| Walks of `/proc` go by open folders, with one call for each descriptor. | Release of a loop device | 1,203 | 689 |
| | Release of a file with no count | 605 | 411 |
| They run on four threads. | The same two | 689, 411 | 433, 242 |
| A grant reads the mounts once, parses them without streams, and finds each node by its name. | Acquire of a bare name, with 15 unmounted devices | 14.0 | 11.3 |
| | With none | 4.3 | 3.7 |
| | With none, and 500 mounts | 7.9 | 4.8 |
| One process is kept for the calls to devices. Each grant had started two, with a thread each, and each release one. | Acquire of a bare name, with unmounted devices | 10.6 | 2.7 |
| | Its release | 5.3 | 2.0 |
| | Acquire of a loop device | 17.3 | 8.3 |

In that last run, 0.4.1 took 12.0 and 5.8 ms for the bare name. Any real host has unmounted devices, since its lock disks are such.

A wait for a writer that stays now looks at that process first, where it had walked `/proc` every second. That was not timed.

## The daemon's processor time

The aim was to halve it. It fell by 14%, so that is a miss.

A profile of 100 daemons, with frame pointers, showed why. Each daemon wakes seldom, and then runs with cold caches, so a walk of 150 leases costs as much as ten system calls, and nothing has over 7%.
At half an acquire a second for each host, the idle work is nearly half of all.

These are `fleet-starts`: 2,000 real hosts with 300,000 leases, on a quiet virtual machine of 32 cores (AMD EPYC). The commits ran by turns, three times each. No host was reset, and every promise held.

| | `872c2ce9` | `e7162545` |
| --- | --- | --- |
| The daemons' cores, idle | 4.1 to 4.9 | 3.9 to 4.2 |
| The same at 1,000 acquires a second | 9.2 to 10.3 | 8.2 to 8.5 |
| So an acquire with its release, ms | 5.3 | 4.4 |
| The stand-in arrays' cores, and the feeders' | 3.7, 0.8 | 3.6, 0.7 |
| p50, ms | 5.43 (5.37 to 5.57) | 5.09 (5.09 to 5.11) |
| p99, ms | 10.4 (10.1 to 10.9) | 9.8 (9.8 to 10.4) |

So on a quiet machine both meet the p99 of 20 ms, for 15 s. The changes were not timed one by one. The shares below are of one profile before and one after, of 30,000 samples, on a busy machine with about 20 loop devices.

| Change | Share before | After |
| --- | --: | --: |
| A ledger is walked again only once its count of changes has moved. A walk visits every bucket of the map, and an acquire with its release made four. | 3.5% | 0.5% |
| The heap is trimmed only after 256 faults, or 30 s. It was a second after each large read. | 2.3% | 1.0% |
| The notebook keeps its buffer through a compaction. | 1.4% | 0.6% |
| A release copies only the claims that name a device. | 0.4% | 0 |
| One timer serves all alarms, so a cancelled deadline wakes nobody. A trace had shown a dozen such wakes a second, but the count of all wakes fell by only 2%. | | Not told apart |
| A grant lists the devices once, and asks the device mapper only about its own. | | Not in that profile |
| A grant no longer looks for closed sockets: see [D33](bugs/D33.md). | | In both commits |

At 800 hosts these gain nothing that three runs can show, as a ballot there reads the table, in three parts:

| By turns, three runs each | 0.4.1 | `b587c11b` | Target | Roofline |
| --- | --- | --- | --: | --: |
| `lone`, p50, ms | 7.06 (7.05 to 7.13) | 7.12 (6.79 to 7.78) | 2.5 | 1.2 |
| `handover`, p99, ms | 20.0 (19.5 to 20.8) | 20.9 (19.1 to 23.7) | 7 | 1.8 |

The newer commit's worst run lost 134 s of processor time to the machine's neighbours. With the cache, the quickest acquire at 2,000 hosts took 3.1 ms.
By reading, a handover has five round trips in a row: the offer, the claim, the search, the giver's record, and the claim again with what it takes. The proof orders each after the last, so none was removed.

These were weighed, and not built:

| Idea | Would gain | Why not |
| --- | --- | --- |
| Leave the count of leases and of room out of the vitals that the monitor takes twice a second | 2.5% | Not reached. It is the next to do. |
| Reuse the list of file systems while the table's text and the folders of sysfs are the same | 1% | Both must still be read. |
| Speak NBD without libnbd, with one call to send and one to receive | 3% | Most of that time is TCP's, and real hosts use block devices. |
| Waits that allocate nothing | 2% | The time goes to the cold frames of all who wait for any disk's news. |

## The interfaces

One run of `scripts/bench-interfaces --rounds 20`, at a load of 150, so every figure is high. A library added 0.04 to 0.12 ms to a call for one lease, and 0.3 to 0.7 ms for 1,000, where the target is 0.2.
At a load of 60, on three hosts, `tenure who` took 16 ms and `tenure status` 19, and `tenure --version` as long: it is the start of a program with 33 libraries.

The worst gap is `tenure run`, which adds 100 to 125 ms where the target is 10, and is not mended. With `--image-disk none` it took 65 ms among 1,350 processes.
Its end makes two passes over every process for descendants, with five system calls for each. If any shared device may have been written, it also makes two over every thread for borrowers.
A BPF iterator could count the tasks that have the holder's tag in one call, but cannot name them outside the GPL, and the marks would still need their pass.

## What did not work

- **The kept process first came from `vfork`,** as before. Its waiting thread sleeps uninterruptibly, which would have added 1 to every host's load for good. It is now a `clone` on that thread's stack.
- **Four threads gain little on a machine that has no idle core.** One later run gave 923 ms for the loop device.
- **To list closed sockets at each grant** while any orphan existed cost far more than all the rest: see [D33](bugs/D33.md).

## What is left

| Cost | Cause | Why it stays |
| --- | --- | --- |
| 0.2 to 0.9 s to release a device or a file that has no count | Two passes over every descriptor and mapping, and two more after a device's flag. The kernel has 90% of that time. | Nothing else shows an opener that is older than the grant, which 0.4.1 missed. Logical volumes need no pass, and a multipath map two. |
| 50 to 90 ms for `tenure run -- true`, as in 0.4.1 | 10 ms to load 31 libraries, and most of the rest to move it into a cgroup and to look for descendants and borrowers | The move waits for the kernel's RCU, unless the host mounts cgroups with `favordynmods`. |
| More for that on a busy host: 875 ms for 729, at a load of 200 | [R103](bugs/R103.md)'s look at the stack of each task that runs | Safety needs it. It took 1,192 ms while each look had a thread of its own, and over 5 s once under ASan. One thread now visits each CPU once. |
| About 100 system calls for a bare name's grant and release | Two listings of `/sys/fs` and of the devices | A cache of the mounts would miss a change from read-only that another namespace makes. |

With 3,000 leases and 500 mounts, `tenure who` took 41 ms and `tenure status` 117, where 0.4.1 took 58 and 91. Both are within the noise.

These were thought through, and not built:

- **To pass over a process whose CPU time has not moved.** A running thread's time is a tick old, so one that has just opened the image would be missed. And a hypervisor's processes all run.
- **To tell a device's last close by the loss of a cached page.** A direct write or a discard drops that page too.
- **One pass before the flag, in place of two.** It would save a quarter.
