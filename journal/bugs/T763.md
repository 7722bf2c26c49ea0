# T763. An active clone of a volume keeps the original's lock

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_active_clone_keeps_no_lock` in `tests/test_lvm_luns.py`
- **Found by:** a tester of the connectors, who wrote none of the code

## How it showed

A copy from `vgimportclone` was active. The original was deactivated, and no other host could activate it.

## Cause

Devices were matched by the volume's UUID alone, which a clone keeps.

## Fix

A device does not count if it has neither the group's UUID nor its name.

## Cost

None.
