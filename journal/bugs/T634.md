# T634. A cordoned host cannot extend, rename or remove an inactive volume

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_cordoned_host_can_change_an_inactive_volume` in `tests/test_lvm_changes.py`
- **Found by:** a second tester of the connectors, who wrote none of the code

## How it showed

Each command failed with "lock failed: error -221".

## Cause

lvmlockd asks for a command's passing lock just as for an activation's, which a cordon must refuse.

## Fix

While the metadata's lock is exclusive, the library looks at the LVM commands that run on its host. The lock passes the cordon if one resizes, renames or removes volumes, and the others only report.

Going by the slots that a command writes would not do: a snapshot or a thin volume activates another volume, whose slot is old.

## Cost

Such a lock takes a search of `/proc`. It is still refused while any other command runs on that host, and in LVM's shell: see [R823](R823.md).
