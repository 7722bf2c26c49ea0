# T632. A whole LUN is granted under a volume if its metadata is ignored, or its group has a long name

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_luns_are_found_though_lvmlockd_has_cut_the_groups_name`, `test_no_volume_is_locked_until_some_lun_shows_the_groups_metadata` in `tests/test_lvm_changes.py`
- **Found by:** a second tester of the connectors, who wrote none of the code

## How it showed

After `pvchange --metadataignore`, or with a name of 45 bytes, another host's `tenure run --image` of the LUN overwrote an active volume.

## Cause

The metadata was read only from the LUN under `lvmlock`, and had to begin with the name that lvmlockd had cut. With none, the lock was granted with no share of any LUN.

## Fix

The name is not compared. If that LUN has no metadata in use, every block device is searched for the group's UUID, and likewise for a physical volume that udev has no link to. If nothing is found, no volume is locked.

## Cost

Such a group's commands wait for any of the host's devices that has stalled.
