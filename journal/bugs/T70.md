# T70. A lease that is named for a disk moves under a mount of its partition

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_partitions_mount_from_another_cgroup_keeps_the_lease_that_names_its_disk` in `tests/alone/test_left_mounts.py`
- **Found by:** tests of the fixes

## How it showed

A partition was mounted from outside the holder's cgroup, under a lease that was named for its disk. The lease moved. So did one
that named no device, when its holder remounted an older read-only file system for writing.

## Cause

The daemon compared only device numbers, where the keeper followed partitions and volumes. A remount opens no device.

## Fix

Both now use one test of what is built on the named device. Nothing shows who made a remount, so without a name that case is D34.

## Cost

A lease that is named for a disk waits for whatever is mounted on any part of it meanwhile, even under another lease.
