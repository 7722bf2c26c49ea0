# K726. A protected device becomes read-only under its holder once it is added again

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_partition_that_is_added_again_is_still_its_holders` in `tests/test_flag_owner.py`; `protected_volume_is_added_again` in `tools/san/protected_devices.py`
- **Found by:** a tester of 0.5.0

## How it showed

After `blockdev --rereadpt`, or `lvchange -an` and `-ay`, the holder's next write was refused.

## Cause

A permit named the device's number and serial, though the lease goes by identity.

## Fix

A permit also has the identity, and covers whichever device shows it. `tenure-protect` clears a flag that a permit covers, as when the disk was flagged while its partition was away. The lease's end follows the identity too ([A103](A103.md)).

## Cost

After the lease of a device that has been removed, all devices are looked at once.
