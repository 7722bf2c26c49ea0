# T77. A save to a block device succeeds, and cannot be restored

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_guest_is_saved_to_a_device_only_on_the_operators_word` in `tests/libvirt/save_stories.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

`virsh save` to a LUN ended the guest, and `virsh restore` was refused. The story failed without the fix.

## Cause

A save is known by its file's date, and a device keeps none.

## Fix

The save is refused while the guest still runs. With the operator's `.trusted` file, both it and the restore go ahead.

## Cost

A save to a device cannot be checked.
