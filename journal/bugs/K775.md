# K775. A drain cancels a backup that libvirt is running

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_backup_is_left_to_run` in `tests/libvirt/drain_stories.py`
- **Found by:** a tester of 0.5.0

## How it showed

After `virsh backup-begin`, a drain's migration failed. The drain aborted the guest's job, which was the backup, and then moved the guest.

## Cause

It ran `domjobabort` after any failure.

## Fix

It names a guest that has a backup, and waits for any other job. It aborts only an outgoing migration, and only when its own `virsh` has not failed by itself.

## Cost

One more call to libvirtd for each guest.
