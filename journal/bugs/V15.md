# V15. `tenure run -- virsh start` drops its lease once the lock manager is on

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_tenure_run_keeps_its_lease_for_its_guest_under_the_lock_manager_too` in `tests/test_libvirt_guards.py`; `test_tenure_run_keeps_its_lease_on_a_host_that_has_turned_on_the_lock_manager` in `tests/libvirt/adoption_stories.py`
- **Found by:** the history does not say

## How it showed

In a fleet that turned on the lock manager host by host, the guest ran on two hosts. The reproducer and the quick test failed without the fix.

## Cause

The run did not wait for a QEMU with a mark, and the lock manager marks them all.

## Fix

It waits for each guest that a lease, a word of the command or a word of its script names. With `CAP_SYS_RESOURCE` it gives that guest its mark, so that the daemon follows it. Without, it ignores signals, and only that way was tested. A guest that nothing names cannot be told from the host's others: as for any command that asks a service, it has only the lock manager's leases.

## Cost

Such a run lasts as long as its guest.
