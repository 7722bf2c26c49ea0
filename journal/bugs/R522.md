# R522. A new LUN loses its guard if its adder stops before the other hosts can see it

- **Status:** open
- **Rank:** 2
- **Test:** `test_and_though_its_adder_stops_the_group_before_they_do` in `tests/test_lvm_changes.py`
- **Found by:** the work on R502
- **Known issue:** If the host that ran `vgextend` dies or stops the group while no host with an active volume can see the new LUN or runs `lvmlockd`, `tenure run --image` can get that whole LUN. Show it to every host before you add it.

## How it showed

It is the rest of [R502](R502.md). The host with the volume could not see the LUN, and the adder stopped the group.

## Cause

A LUN's lease is named for its WWID, which LVM's metadata does not have. So only a host that sees the LUN can share it.

## Fix

A stop waits 10 s for the others. With no bound it would hold up a shutdown, and a death would still end the share. Left to try: the adder writes the leases' names in the group's lock volume.

## Cost

None.
