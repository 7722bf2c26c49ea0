# R564. A LUN that leaves unlisted stays shared if no LUN under `lvmlock` has the metadata

- **Status:** open
- **Rank:** 4
- **Test:** `test_or_both_at_once` in `tests/test_lvm_luns.py`
- **Found by:** the work on R541
- **Known issue:** After `vgcfgrestore`, a LUN that has left the group stays busy if no LUN under `lvmlock` has the group's metadata. Make any change to the group, such as adding a tag.

## How it showed

It is the rest of [R541](R541.md) and [T942](T942.md).

## Cause

Metadata that a search of all devices finds may be a snapshot's, so it frees no LUN.

## Fix

None was built for this case. Trusting that metadata could free a LUN that is in use.
