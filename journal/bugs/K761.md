# K761. lvcreate often fails for a protected group's first thin pool

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_udevs_event_for_an_earlier_device_of_that_number_flags_nothing` in `tests/test_flag_owner.py`; `protected_group_makes_thin_pools` in `tools/san/protected_devices.py`
- **Found by:** a tester of 0.5.0

## How it showed

`lvcreate --thinpool` said "Failed to wipe pool metadata", in 4 runs of 4 on one host and 3 of 32 on others.

## Cause

udev handled an event of LVM's spare volume after that had gone. `tenure-protect` then flagged the pool's metadata, which had taken its number.

## Fix

It passes over an event whose `DISKSEQ` is not the device's. The daemon's own look passes over a new volume that udev has yet to see, or has left to LVM. Linux before 5.15 has no `DISKSEQ`.

## Cost

None.
