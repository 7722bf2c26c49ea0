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
| About 100 system calls for a bare name's grant and release | Two listings of `/sys/fs`, and three walks of the holder's ledger | A cache of the mounts would miss a change from read-only that another namespace makes. |

With 3,000 leases and 500 mounts, `tenure who` took 41 ms and `tenure status` 117, where 0.4.1 took 58 and 91. Both are within the noise.

These were thought through, and not built:

- **To pass over a process whose CPU time has not moved.** A running thread's time is a tick old, so one that has just opened the image would be missed. And a hypervisor's processes all run.
- **To tell a device's last close by the loss of a cached page.** A direct write or a discard drops that page too.
- **One pass before the flag, in place of two.** It would save a quarter.
