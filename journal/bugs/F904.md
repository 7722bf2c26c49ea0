# F904. A maintenance erases the addresses of disks that have moved

- **Status:** fixed
- **Rank:** 3
- **Test:** `Addresses.OutlastAMaintenance`, `Addresses.LeadToNoDiskFromBeforeAMaintenance` in `tools/sim/stories/replacement_plans_test.cc`
- **Found by:** the outside check, on real processes

## How it showed

A host was off while disk 2 was replaced, and through a later maintenance. It went on looking for disk 2 at its old address.

## Cause

The maintenance's filler covered the addresses.

## Fix

A maintenance writes them again, without the plan and the retired disks. After a maintenance on copies they would lead to the originals. So it drops the address of a LUN whose WWID has changed, and no host moves to a disk from before a revision that it has seen.
