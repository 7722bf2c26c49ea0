# A210. A reload takes a list that has one disk twice

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_reload_with_a_new_disk_in_the_wrong_place_is_refused` in `tests/test_reload_lists.py`
- **Found by:** a tester of the fixes to changes of disks, on real processes

## How it showed

After `disk replace 1 NEW`, the operator put NEW in place 2. The host gave up its working disk 2, and one lost array then reset it.

## Cause

The first fix of [K755](K755.md) excused any new disk that was listed twice.

## Fix

It is excused only at a boot, and only if the disks say that the other place has moved from that address.
