# T942. After `vgcfgrestore`, a LUN that has left its group stays on the list

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_or_that_a_restore_of_the_metadata_takes_out` in `tests/test_lvm_luns.py`
- **Found by:** a tester of these fixes, who wrote none of the code

## How it showed

A `vgextend` was undone with `vgcfgrestore`. The LUN stayed shared, and once a guest had it, no volume could be activated.

## Cause

[R522](R522.md)'s list outranked metadata with no higher sequence number, and a restore takes that number back.

## Fix

The list has no number. The metadata says which LUNs are members, and the list only gives the leases of those that are not found.

## Cost

If no LUN under `lvmlock` has the metadata, hosts that share such a LUN keep it until the group's next change. That metadata could be a snapshot's.
