# T645. With one array down, a bad sector in a will keeps a dead host's leases from moving

- **Status:** fixed
- **Rank:** 3
- **Test:** `DamagedSlots.HoldUpNoLeaseWhileAnotherDiskIsDown` in `tools/sim/stories/damaged_slots_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

The slot for one guest's receipt was corrupt on one disk, and another array stopped. No lease of that host was listed or granted.

## Cause

A read of slots waited until every one of them was sound on a majority.

## Fix

It waits only until a majority has answered. The damaged slot's lease counts as one that cannot be listed, as it did when every disk answered. Its next grant writes the receipt. That nothing shows or mends the sector is [R403](R403.md).

## Cost

None.
