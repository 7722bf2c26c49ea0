# T844. While a snapshot of a group's LUN is held, no volume can be activated

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_nor_hide_another_that_lvm_uses` in `tests/test_lvm_luns.py`
- **Found by:** a tester of these fixes, who wrote none of the code

## How it showed

A backup held a snapshot of the second LUN. `lvchange -aey` failed with "LV locked by other host".

## Cause

[T761](T761.md)'s fix guarded the target of udev's link even if LVM used another device.

## Fix

The link counts only if LVM's command has no device with that UUID open, and none is known from before.

## Cost

None.
