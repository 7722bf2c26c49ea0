# R540. A new LUN loses its guard if no host with an active volume learns of it

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_and_even_if_the_others_run_no_lvmlockd` in `tests/test_lvm_changes.py`
- **Found by:** the work on R522

## How it showed

It is the rest of [R522](R522.md). The only host with a volume had no `lvmlockd`, and the adder stopped the group.

## Cause

Only `lvmlockd` follows the group's LUNs, and the adder lists a new one only after LVM has added it. systemd restarts an `lvmlockd` that is killed, so the first case takes an operator's stop.

## Fix

The adder used to give its shares up 10 s after it was told to stop the group. It now keeps them until every host with a volume shares the LUN, or has no volume left.
It keeps those of the older LUNs too, or two adders could each wait for the other. What is left is [R563](R563.md).

## Cost

Until then the adder cannot leave, and its share outlasts a `vgreduce` on another host. Starting the group again frees the latter, and a shutdown frees all.
