# T762. A LUN that has left its group stays shared

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_lun_that_leaves_the_group_is_freed` in `tests/test_lvm_luns.py`
- **Found by:** a tester of the connectors, who wrote none of the code

## How it showed

After `vgreduce`, no host could get the LUN while any had an active volume.

## Cause

Shares were only ever added.

## Fix

A host releases those of each LUN that it has seen leave the metadata under `lvmlock`. A LUN that is merely not found keeps them.

## Cost

A LUN that leaves while `lvmlockd` is down, or whose group has its metadata elsewhere, is still shared until the host's last volume is deactivated: see [R822](R822.md).
