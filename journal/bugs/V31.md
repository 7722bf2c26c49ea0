# V31. An eject gives up the share of a LUN that a copy's target lies in

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_an_eject_leaves_the_share_of_a_lun_that_a_copy_needs` in `tests/test_libvirt_lifetimes.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

A guest had a read-only image and the target of a copy on one LUN. After the eject, another host got the LUN's lease exclusively. The test failed without the fix.

## Cause

The guard kept only the leases of the guest's disks, and a copy's or a backup's target is no disk.

## Fix

It keeps every lease of every image in the status, with those of its wholes.

## Cost

None.
