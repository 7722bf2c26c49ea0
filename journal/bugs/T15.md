# T15. `tenure maintain` calls disks that were upgraded from format 1 other data

- **Status:** fixed
- **Rank:** 3
- **Test:** `FirstFormat.LeavesTablesThatALaterMaintenanceTellsFromOtherData` in `tools/sim/stories/upgrade_test.cc`
- **Found by:** tests of the operator's tools

## How it showed

Disks that 0.1 had maintained, or that had a damaged sector, were upgraded. The next `maintain` refused them, with every guest already stopped.

## Cause

[U1](U1.md) counts a sector as somebody else's if no other has its cluster ID. An upgraded disk keeps format 1's tables, where a sector can be alone.

## Fix

Among such tables, under a signpost that nobody has overwritten, a lone sector counts only if it could be a superblock: it begins a block of 4 KiB, and has no stamp.

## Cost

A damaged sector at such a place is still refused, with the remedy. On an upgraded disk, data that spares sector 0 and every 4 KiB boundary is not seen.
