# K208. A LUN that `vgextend` added is granted whole to another host, under an active volume

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_volumes_lock_comes_to_guard_a_lun_that_is_added`, `test_no_volume_grows_while_another_host_writes_to_the_whole_new_lun` in `tests/test_lvm_changes.py`
- **Found by:** a tester of shared LVM, who wrote none of the code

## How it showed

A volume was active, its group gained a LUN, and it grew onto that. Another host's `tenure run --image` of the LUN was granted, and overwrote the volume.

## Cause

Only a fresh lock took shares of its group's LUNs.

## Fix

A volume comes to use a LUN only by a command on its own host, which locks the group's metadata first. So a host with volumes now reads the list of LUNs when it takes that lock, and before it releases an exclusive one, and shares those that it lacks. If it cannot, the exclusive lock is refused. What is left is [R502](R502.md).

## Cost

On a host with active volumes, each command reads the metadata once more, or twice if it changes the group.
