# T643. `--sector-size 4096` is lost by a format of a used LUN, and by `--add-disks`

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_old_data_further_in_does_not_undo_the_sector_size` in `tests/test_used_luns.py`; `test_the_new_disks_get_the_sector_size_of_the_old` in `tests/test_more_disks.py`
- **Found by:** a second tester of the operator's tools, who wrote none of the code

## How it showed

Both exited with 0, and laid disks out for 512-byte sectors. A host that sees 4 KiB ones had no majority.

## Cause

Any data at 17 MiB decides for narrow slots, and the format did not look that far. A maintenance opened blank disks with no least size.

## Fix

The format refuses such a disk as holding other data. Added disks get the first disk's slots.

## Cost

Disks that are added to a 4Kn one need as much room as it, whatever their own sectors.
