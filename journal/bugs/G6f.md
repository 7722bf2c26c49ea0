# G6f. One stalled device keeps every failed holder's lease on its host

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_stalled_device_holds_up_no_holder_that_wrote_elsewhere`, `test_a_stalled_file_system_of_the_hosts_holds_up_no_killed_holder`, `test_a_stalled_device_holds_up_no_killed_holder_that_wrote_nothing` in `tests/alone/test_unrelated_stalls.py`
- **Found by:** the review of release 0.2.0
- **Known issue:** While a block device with dirty pages is stalled, the leases of holders that fail or are killed on that host stay `ending`, whatever their image disks. `tenure status` names the device. Use direct I/O for images, or fail the device's queued writes.

## How it showed

A killed holder that had written nothing stayed `ending` while an unrelated device with one dirty page was stalled.

## Cause

Linux does not say whose the dirty pages are.

## Attempts

A holder that releases or succeeds waits only for [what it can have written](../whose-writes.md). The host's own file systems hold
up nobody, and the daemon now dates mounts as they happen, so one that it had not yet seen no longer passes for the holder's.

What is left is a holder that fails or exits without a release, as every guest does. It may have had device nodes of its own, so
it waits for every unmounted device that has dirty pages.

## Cost

None.
