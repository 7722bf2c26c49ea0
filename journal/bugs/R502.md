# R502. A LUN that a host with no active volume adds is not guarded at once

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_lun_that_a_host_with_no_volume_adds_is_guarded_at_once`, `test_and_until_the_others_see_it_even_if_they_are_cordoned` in `tests/test_lvm_changes.py`
- **Found by:** the work on K208

## How it showed

One host had a volume active, and another ran `vgextend`. The whole new LUN was then granted to a writer.

## Cause

Only hosts with volumes share the LUNs, and they learn of a new one at their next command.

## Fix

The host that adds a LUN shares it before it unlocks the metadata, and until every host that shares the other LUNs does too. Those read the list of LUNs every 5 s, and a cordon no longer keeps them from following it.

Having every host share the LUNs for as long as it has the group started would keep them from a writer while no volume is active, and would still end with the adder. What is left is [R522](R522.md).

## Cost

A host with active volumes makes three small reads of each group every 5 s. If the group's array is stalled, a killed `lvmlockd` ends only when that read does.
