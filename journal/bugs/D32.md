# D32. A program's mount that nothing ties to its lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_mount_keeps_its_lease_though_the_program_still_has_another`, `test_a_mount_keeps_its_lease_whether_or_not_it_is_writable`, `test_a_mount_from_another_cgroup_keeps_the_lease_that_names_its_device`, `test_a_device_that_was_mounted_at_the_grant_keeps_the_lease_once_it_is_mounted_afresh`, `test_a_kind_that_sysfs_does_not_list_keeps_the_lease_after_a_lazy_unmount` in `tests/alone/test_left_mounts.py`
- **Found by:** the work on D6

## How it showed

A program took two leases, mounted a device, and released the newer lease. That lease moved. So did a lease whose file system was
read-only at first, was mounted from another cgroup, was mounted afresh after the grant had found it mounted, or was of a kind that
nothing lists after a lazy unmount.

## Cause

The ledger (D6) shows that a process opened a device, and not under which lease. The daemon guessed, in favour of releasing.

## Fix

One rule replaces the guess. A file system keeps every lease that is older than it and under which its device was opened, for
reading too. If a lease names the device, the file system keeps that lease, whoever mounted it. It keeps no others if it was mounted
under that one, by the same holder or a process that it started ([D42](D42.md)).

A file system's age comes from the look that each grant takes. Its folder's inode number in sysfs tells one mount of a device from
the next. The daemon also remembers what has left the table of mounts, and asks whether its device is still claimed.

Each grant now waits for its own mounts, apart from the wait for writes. So the periods, the queues by suspects and the second time of
T38 are gone. D34 did the rest.

## Cost

A program with several volumes mounted at once must name their devices, or each release waits for the later mounts too.
`test_a_mount_keeps_no_lease_while_an_older_one_may_be_its_own` asked for the opposite, and now names the device: with the two
leases' roles swapped, the daemon sees the same calls and the release loses data.

A holder that has only read a device, as `blkid` does, also waits for somebody else's new mount of it. A read-only mount opens its
device in the same way, and can be made writable with no other open.
