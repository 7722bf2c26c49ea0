# R822. A LUN that leaves its group while `lvmlockd` is down stays shared

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_and_so_is_one_that_leaves_while_lvmlockd_is_down`, `test_or_whose_group_has_no_metadata_under_its_lock_volume` in `tests/test_lvm_luns.py`
- **Found by:** a second reader of the fixes, who wrote none of the code

## How it showed

It is the rest of [T762](T762.md), and was found by reading. The test shows the case with no `lvmlockd`.

## Cause

A host releases only the LUNs that it has seen leave the metadata. A new `lvmlockd` cannot tell one that has left from one that it merely cannot find.

## Fix

[R522](R522.md)'s list in the lock volume also has the leases of the LUNs that have left, and each host releases those.

Releasing every other share once all LUNs are found would be unsafe: a snapshot is found in place of a LUN whose paths are down.

## Cost

None. What is left is [R541](R541.md).
