# W25. An NFS 4.1 session is counted by a setting that Linux ignores for it

- **Status:** fixed
- **Rank:** 2
- **Test:** `HostQueuesTest.AnNfsServerCountsOnceForAllItsMounts` in `src/platform/disks/host_queues_test.cc`; `queues_of_images` in `tools/san/queues.py`
- **Found by:** the second reading of W20

## How it showed

In a guest with Linux 6.1 and `sunrpc.tcp_max_slot_table_entries=128`, new mounts of NFS 4.1 and 4.2 showed `max_num_slots=65536` in `/sys/kernel/sunrpc`, and one of 4.0 showed 128.
The daemon counted 128 for each, so a check could pass under the rest of a dead host's backlog. The manual advised that setting, and both tests expected the wrong number.

## Cause

To shorten W20's checks, a session was counted as no more than its transports take, and those were taken to follow the setting.

## Fix

A session counts as 1,024, the most that Linux's client lets a server give it. The unit test fails under the mutation `nfs-sessions-count-in-full`.

## Cost

No setting shortens those checks any more: see [W23](W23.md).
