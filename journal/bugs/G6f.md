# G6f. One stalled device keeps every failed holder's lease on its host

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_stalled_array_holds_up_only_the_leases_that_name_it`, `test_a_stalled_array_holds_up_no_guest_of_another_even_after_a_restart`, `test_a_stalled_device_holds_up_no_holder_that_wrote_elsewhere`, `test_a_stalled_file_system_of_the_hosts_holds_up_no_killed_holder` in `tests/alone/test_unrelated_stalls.py`; `DisksBeside.AreKnownOnlyIfEveryPathSharesASessionWithOne` in `src/daemon/holders/device_arrays_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A killed holder with `--image-disk 0` stayed `ending` while an unrelated device with one dirty page was stalled. So with one array
dead, no guest that stopped on that host freed its lease. The first test was seen to fail without the fix.

## Cause

Linux does not say whose the dirty pages are, and all ended holders shared one wait.

## Fix

A holder that releases or succeeds waits only for [what it can have written](../whose-writes.md), and the host's own file systems
hold up nobody.

One that fails still writes back every unmounted device. But if one is stalled, and is known to be on an array that has none of
the lease's image disks, the wait goes on without it. Holders share a wait only with those that have the same disks. A guest needs
no `sync` of the host after a restart. The sessions' part was tested only on a made-up sysfs. What is left is D31.

## Cost

Each stalled device keeps one of the daemon's processes and one thread until it answers.
