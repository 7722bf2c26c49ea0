# R822. A LUN that leaves its group while `lvmlockd` is down stays shared

- **Status:** open
- **Rank:** 4
- **Test:** `test_and_so_is_one_that_leaves_while_lvmlockd_is_down` in `tests/test_lvm_luns.py`
- **Found by:** a second reader of the fixes, who wrote none of the code
- **Known issue:** After `vgreduce`, the LUN stays busy if a host with an active volume had no `lvmlockd` just then, or if no LUN under `lvmlock` has the group's metadata. Deactivate that host's volumes of the group.

## How it showed

It is the rest of [T762](T762.md), and was found by reading. The test shows the case with no `lvmlockd`.

## Cause

A host releases only the LUNs that it has seen leave the metadata. A new `lvmlockd` cannot tell one that has left from one that it merely cannot find.

## Fix

None was tried. Releasing every share that has no LUN would unguard one whose paths are down. Left to try: release the other shares once every LUN in the metadata has been found.
