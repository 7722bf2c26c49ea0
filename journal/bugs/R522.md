# R522. A new LUN loses its guard if its adder stops before the other hosts can see it

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_and_though_its_adder_stops_the_group_before_they_do`, `test_or_dies_before_the_others_have_a_path_to_it` in `tests/test_lvm_changes.py`
- **Found by:** the work on R502

## How it showed

It is the rest of [R502](R502.md). The host with the volume could not see the LUN, and the adder stopped the group.

## Cause

A LUN's lease is named for its WWID, which LVM's metadata does not have. So only a host that sees the LUN can share it.

## Fix

Before it unlocks the metadata, a host that has changed the group's LUNs lists their leases and image disks in the lock volume. A host that cannot see a LUN shares those that are listed for it.
A stop still waits 10 s for the others to read the list, and a dead adder's share lasts a fence time. What is left is [R540](R540.md).

## Cost

Each look at the group reads 4 KiB more.
