# W23. A high queue bound makes failovers late on slow arrays

- **Status:** open
- **Rank:** 4
- **Test:** `LongChecks.AFailoverTakesAboutAMinuteThoughAHostHasTwoNfsSessions` in `tools/sim/open_bugs/long_checks_test.cc`; `Drains.AFailoverTakesAboutAMinuteThoughAHostHasAnNfsSession` in `tools/sim/stories/backlogs_test.cc`; `direct_write_to_nfs`, `direct_write_to_smb` in `tools/san/outliving_writes.py`; `HostQueuesTest.AWritableMountWithLinuxsDefaultSlotsIsRefused` in `src/platform/disks/host_queues_test.cc`; `nfs_with_default_slots` in `tools/san/queues.py`
- **Found by:** the SAN suite, after the fix of W20
- **Known issue:** A drain check takes one round for every 33 of `--queue`. That adds to failovers once those rounds take over 2 s: with a bound for two NFS 4.1 servers and 0.6 s for a write, one took over 65 s. On such arrays keep the bound low, and mount with `vers=3`, or read-only.

## How it showed

In starved guests on NFS 4.2, the failover of `main_job_on_nfs` took 93.8 s, where it had taken 49.1 s. In `direct_write_to_nfs` the lease moved 44.5 s after the write, and the limit is 5 s.
With cores to spare, those took 54.8 and 10.1 s. Counted as 128, which is [unsafe](W25.md), they took 47.6 and 2.9 s.
`main_job_all_on_nfs` failed over in 80.5 s, where it took 43.5 s before W20, and `dead_mount_with_no_write` moved its lease in 11.5 s, where it took 5.0 s.

## Cause

Since [W20](W20.md), a check outlasts all that any host's NFS mounts can have in flight. That is 1,024 requests from NFS 4.1 on, which beside two iSCSI sessions made 63 rounds.
Before 4.1, Linux's default is 65,536, which makes 3,972.

## What was fixed

For NFS 3 and 4.0 the number is bounded, and still counted in full. The package sets 128 slots, at once and for later boots, unless the operator has chosen a number. That makes 16 rounds beside two iSCSI sessions.
A daemon with a real watchdog refuses to join while such a mount is writable and has the default, and names the remedy. The doctor calls it a problem.
The unit test fails under the mutation `default-nfs-slots-are-refused`.

No host can lengthen the others' checks any more. They follow [the bound in the header](W20.md), which the operator chooses, and a host that exceeds it is refused.

## What is left

From NFS 4.1 on, the server says how many slots a session has, and may raise them to 1,024 in any reply. These ways to count fewer give up W20's safety, and two writers are worse than a late failover:

- **The transport's setting.** Linux ignores it there: see [W25](W25.md).
- **The most that has been in flight.** A backlog builds when the array stalls, which is also when a host cannot renew its record and is reset.
- **Only the mounts that hold images.** A holder opens its image after the grant, and need not name it.

Wider rounds were not tried. They would help only on a disk that is slow but has no queue. On any other, a renewal can wait behind a round, and a wider one risks a reset.

## Cost

Each transport of NFS 3 or 4.0 takes at most 128 requests at once. A host with older mounts of those versions must mount again or reboot before it joins.
