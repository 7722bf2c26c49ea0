# K763. No volume is protected in a group whose name has one of LVM's reserved words

- **Status:** fixed
- **Rank:** 3
- **Test:** `protected_group_makes_thin_pools` in `tools/san/protected_devices.py`
- **Found by:** a tester of 0.5.0

## How it showed

The volumes of `vg_vdata` stayed writable, and the doctor said nothing.

## Cause

The words that mark the parts of a thin or RAID volume were looked for in the map's whole name.

## Fix

They count only in the volume's part of it.

## Cost

None.
