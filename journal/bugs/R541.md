# R541. A LUN that leaves its group unlisted can stay shared

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_and_so_is_one_that_leaves_while_lvmlockd_is_down` in `tests/test_lvm_luns.py`
- **Found by:** a second reader of the fixes, who wrote none of the code

## How it showed

It is the rest of [R822](R822.md) and [T942](T942.md). The test shows the case with no `lvmlockd`.

## Cause

Those commands do not put the LUN on the list of those that have left.

## Fix

Each host notes, in a file beside the daemon's socket, which LUN each of its shares is for. A new `lvmlockd` so knows all that the last one did.
A group with no metadata under `lvmlock` is [R564](R564.md).

## Cost

A small local write when the group's LUNs change.
