# V81. A read-only disk is held exclusively after a pivot

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_read_only_disk_is_shared_after_its_pivot` in `tests/libvirt/image_stories.py`
- **Found by:** tests of libvirt

## How it showed

After a block copy of a `<readonly/>` disk had pivoted, a guest on another host that only read the target was refused.

## Cause

The copy writes its target, and so takes it exclusively. libvirt tells the driver only of the old image's end.

## Fix

Once the status shows the pivot, the hook turns those leases into shares, behind the image's gate. That takes a drain, which at the pivot itself would bring back [V49](V49.md).

## Cost

They stay exclusive if the guest is paused, migrating or being saved at that moment, as after a snapshot.
