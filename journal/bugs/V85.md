# V85. A migration after a pivot does not drain a `<shareable/>` disk's array

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_it_gains_the_array_of_a_plug_or_a_copy_before_qemu_does` in `tests/test_libvirt_own_lease.py`
- **Found by:** a second reading of the fixes

## How it showed

In the tests, the guard lets a migration go ahead during such a disk's copy. After a network disk's pivot to another array, its handover lease still has the image disks of the first.

## Cause

It is the rest of [V80](V80.md). libvirt queues a migration behind a pivot, which ends the lease that the guard had seen, and the hook takes none for a guest that is leaving. A network disk's lease was released only if the guest no longer needed one of that name.

## Fix

The guard refused a migration during such a copy, and the hook took the handover lease anew. [The guest's own lease](../guest-lease.md) has replaced both: it gains the array before the copy begins.

## Cost

None.
