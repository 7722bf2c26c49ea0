# V85. A migration after a pivot does not drain a `<shareable/>` disk's array

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_no_migration_waits_behind_the_pivot_of_a_shareable_disk`, `test_a_network_disks_handover_lease_follows_it_to_another_array` in `tests/test_libvirt_shareable_disks.py`
- **Found by:** a second reader of the fixes

## How it showed

In the tests, the guard lets a migration go ahead during such a disk's copy. After a network disk's pivot to another array, its handover lease still has the image disks of the first.

## Cause

It is the rest of [V80](V80.md). libvirt queues a migration behind a pivot, which ends the lease that the guard had seen, and the hook takes none for a guest that is leaving. A network disk's lease was released only if the guest no longer needed one of that name.

## Fix

The guard refuses a migration during such a copy, as libvirt does if no pivot comes first. The hook releases a handover lease whose image has changed, and takes it anew.

## Cost

None.
