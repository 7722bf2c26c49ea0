# T38. A release frees a lease under its mount if the device was opened again under a newer lease

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_mount_keeps_its_lease_though_its_device_is_opened_under_a_newer_one` in `tests/alone/test_left_mounts.py`
- **Found by:** tests of holders

## How it showed

A program took a lease, mounted its volume, took another lease, ran `resize2fs` on the volume and released the first lease. That
moved, and the later `umount` overwrote the next holder's write.
That reproducer now keeps the lease.

## Cause

The ledger had only the last open, so the mount seemed newer than the second lease.

## Fix

A mount keeps every older lease under which its device was opened (D32), so a later open changes nothing.

## Cost

None beyond that of T35.
