# R541. A LUN that leaves its group unlisted can stay shared

- **Status:** open
- **Rank:** 4
- **Test:** `test_and_so_is_one_that_leaves_while_lvmlockd_is_down` in `tests/test_lvm_luns.py`
- **Found by:** a second reader of the fixes, who wrote none of the code
- **Known issue:** After `vgcfgrestore`, or `vgreduce` on a host of 0.4.0, the LUN stays busy if a host with an active volume had no `lvmlockd` just then, or if no LUN under `lvmlock` has the group's metadata. Deactivate that host's volumes of the group.

## How it showed

It is the rest of [R822](R822.md) and [T942](T942.md). The test shows the case with no `lvmlockd`.

## Cause

Those commands do not put the LUN on the list of those that have left.

## Fix

None was built beyond that list. Left to try: each host notes locally which LUN each of its shares is for.
