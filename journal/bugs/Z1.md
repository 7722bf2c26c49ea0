# Z1. A destination refuses a migration for a stall of a few seconds

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_destination_gives_an_image_disk_time_to_return` in `tests/test_libvirt_guests.py`
- **Found by:** a fault test

## How it showed

`test_a_lun_and_a_base_stay_guarded_under_load_while_the_disks_fail` failed once. During a stall of 4 s, the destination said that it could not reach disk 0.

## Cause

A disk counts as unreachable after 3 s of silence, and [V2](V2.md)'s check looked once. So it failed if the hook ran in the stall's last second, which takes a slow start of QEMU. [V90](V90.md) changed neither the check nor the disks that it looks at.

## Fix

The hook waits for the disk as it does for a majority, for 10 s. The guest runs at its source meanwhile.

## Cost

A migration that needs a dead array is refused 10 s later.
