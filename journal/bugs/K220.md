# K220. `tenure format` revives a used LUN's old partitions

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_format_brings_no_partition_back`, `test_nor_does_a_repair`, `test_a_maintenance_removes_those_that_are_back` in `tests/test_used_luns.py`
- **Found by:** a tester who compared the code with what it assumes of other programs, and wrote none of it

## How it showed

A LUN's start was zeroed, as the manual says. After `tenure format`, `blkid` and `partx` showed its old partitions, over the lock disk.

## Cause

Those tools believe the copy of a GPT in the last sector if there is a protective MBR, which the format wrote.

## Fix

A format, a repair and a maintenance first erase the last eight sectors.

## Cost

A disk that 0.4.0 left so needs a maintenance.
