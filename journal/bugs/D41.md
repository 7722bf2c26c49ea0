# D41. A remount that no table shows keeps no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_so_does_one_that_no_process_shows`, `test_nor_does_an_older_pool_of_which_the_table_names_one_device` in `tests/alone/test_mount_evidence.py`
- **Found by:** tests of T101's fix

## How it showed

XFS was mounted read-only in a mount namespace whose only process was in a `chroot`, or which only a thread was in. It was made
writable under a lease, and the lease moved. So it did for a kind that sysfs does not list, in any container.

## Cause

A file system whose state nothing showed was noted as writable at the grant. That is the safe guess at a release, and the unsafe one
at a grant: the remount then changed nothing.

## Fix

Such a state is now marked as unseen. It counts as read-only at the grant, and as writable at the release.

Two things make it rarer. The search reads a table for each root in a namespace, and not only the first process's. And all of a
Btrfs pool's devices have the state of the one that a table names.

CI now installs `mkfs.xfs` and `mkfs.btrfs`. It had skipped the tests of XFS.

## Cost

While it lasts, a file system of unseen state also keeps leases that are newer than it ([T102](T102.md)).
