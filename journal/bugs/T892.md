# T892. A snapshot that is made just after a rescue cannot be reverted to

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_revert_is_no_late_rescue` in `tests/test_libvirt_writes.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

The revert killed the guest, and its start was refused.

## Cause

The snapshot kept the `<rescue>` of the guest's metadata, so the start passed for a late one by `tenure-ha`.

## Fix

The revert's guard notes that generation, and its start is let through.

## Cost

None.
