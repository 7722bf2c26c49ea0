# K106. A volume grows onto another array, which its takeover does not drain

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_volumes_lock_comes_to_guard_a_lun_that_is_added` in `tests/test_lvm_changes.py`
- **Found by:** a reader who compared the manual with the ledger, and wrote none of the code

## How it showed

The manual said to convert a volume by hand after a `vgextend`. In the test, its lease kept only the first array's disk.

## Cause

A lease keeps the image disks of its grant.

## Fix

At the same moments as in [K208](K208.md), each volume's lease that lacks a disk is granted anew, behind its gate as in a conversion.

## Cost

That command takes a few grants for each active volume. A cordoned host cannot do it, and so cannot change a group that has gained an array.
