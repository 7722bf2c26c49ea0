# W20. A drain check does not count the queues of connections that only images use

- **Status:** open
- **Rank:** 2
- **Test:** `HeldWrites.ACheckOutlastsABacklogOnConnectionsThatOnlyImagesUse` in `tools/sim/open_bugs/held_writes_test.cc`; `HostQueuesTest.ASessionCountsForEveryArrayUnlessItsPortalIsAnothers`, `HostQueuesTest.ADiskTellsOfSessionsThatOnlyImagesUse` in `src/platform/disks/host_queues_test.cc`; `queues_of_images` in `tools/san/queues.py`
- **Found by:** the fix of W17
- **Known issue:** On a slow array that serves hosts by turns, a dead host's writes can land after a takeover if it had over 256 queued on connections that Tenure cannot count: a program's own NBD or iSCSI client, pNFS's data servers, or one made since the host's last renewal. There, format with a `--drain` that covers such a backlog.

## How it showed

In the simulator, a host that knows no depth for its paths dies with 1,024 writes queued, and the rival is granted leases whose writes can still land.

## Cause

[W17](W17.md) counted only the iSCSI sessions, adapters and NVMe controllers under Tenure's own disks.

## What was fixed

Twice a second the daemon adds up all of its host's iSCSI sessions, Fibre Channel adapters, NVMe controllers and NFS mounts, and its record gives the most for one array.
[The manual](../../docs/safety.md#the-drain-check) has the rule. That covers one target for each volume, and images on NFS. [W27](W27.md) added the kernel's NBD and SMB clients, containers' mounts, and hosts whose lock disks are on NBD. The unit tests fail under the mutations `images-queues-count` and `unknown-portals-count`.
[W30](W30.md) and [W31](W31.md) added records that are full or lost. Fibre Channel and SAS were tried only on made-up files, and a backlog only in the simulator.

## What is left

A probe says nothing of another host's queue on such an array. So a check can only outlast a number that the dead host gave beforehand, and there is none for:

- **A connection with no limit that the daemon can read.** A program with its own NBD or iSCSI client may send any number of requests. Counting those in flight comes too late, as the host can die before its record says so.
- **A host whose record and post have both been lost,** on every disk that the checking host reaches.
- **A connection that is newer than the host's record,** which follows at the next grant or renewal. pNFS connects to a data server at its first write there, so those are always of this kind at first, and they are not counted later either.
  An SMB connection's credits grow with its first few hundred requests.
- **A mount that no process's table has,** as after `umount --lazy`, unless the daemon saw it before. Linux shows neither its version nor whether it is writable, and every mount looks like that while it is being made.
- **An NFS transport that does not show its slots:** an idle one, one of another network namespace, or any before Linux 5.15. It counts as the present setting, which may be lower than its own ([W24](W24.md)).

Only an operator's bound would close the first, and `--drain` is one.

## Cost

A check takes one more round for every 33 requests, as in W17. [W23](W23.md) has what that means on NFS.
A session that is logged in before its lock disk has appeared counts for every array, and the number never falls while the host runs.
