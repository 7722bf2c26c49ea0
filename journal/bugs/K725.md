# K725. A protected device stays writable after its lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_device_that_was_exempt_at_its_grant_keeps_the_flag_of_its_end`, `test_a_partition_has_a_flag_of_its_own_under_its_disks` in `tests/test_flag_owner.py`
- **Found by:** a tester of 0.5.0

## How it showed

A listed device was exempt at its grant, or only a LUN's partitions were listed. After a holder that failed, the device was writable for good.

## Cause

The daemon set its flag for the drain. `tenure-protect` took that for its own, and the daemon then cleared it. A partition's `ro` in sysfs also shows its disk's flag.

## Fix

`tenure-protect` judges the family afresh before the daemon sets any flag. The daemon clears no flag of a device that has become protected, and has each other one looked at again once it has. A partition gets a flag of its own under a read-only disk.

## Cost

None.
