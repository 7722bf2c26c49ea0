# W24. Lowering the NFS slots after mounting shortens the drain check, and not the queue

- **Status:** fixed
- **Rank:** 2
- **Test:** `HostQueuesTest.ATransportKeepsTheSlotsThatItWasMadeWith` in `src/platform/disks/host_queues_test.cc`; `nfs_with_default_slots` in `tools/san/queues.py`
- **Found by:** the second reading of W20

## How it showed

By reading, and then on made-up files: an NFS 3 mount with 4,000 slots counted as 128 once the setting was 128. A check would pass under the rest of a dead host's backlog.

## Cause

The daemon read `sunrpc.tcp_max_slot_table_entries`, but a transport keeps the number that it was made with.

## Fix

It reads each transport's own limit from `/sys/kernel/sunrpc`. The unit test fails under the mutation `nfs-transports-keep-their-slots`.
Where Linux does not show that, the setting still stands in, which is among what is left of [W20](W20.md).

## Cost

A few small files are read twice a second for each transport.
