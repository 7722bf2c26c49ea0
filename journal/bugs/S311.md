# S311. A shared group's LUN is granted if this host has not found the partition that is in the group

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_even_one_that_this_host_has_not_found` in `tests/test_lvm_labels.py`
- **Found by:** a tester, after the fix of [R563](R563.md)

## How it showed

Another host had partitioned a LUN, and added the partition to a shared group. This host was granted the whole LUN.

## Cause

The partitions came from sysfs, which has only those that this host has read.

## Fix

The daemon also reads the LUN's own table: primary and logical partitions, and the first 128 of a GPT. libblkid would do that on the caller's thread, which a stalled LUN must not hold.
