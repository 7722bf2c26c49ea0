# K431. After most disks are restored to before their repairs, a maintenance's advice goes in a circle

- **Status:** fixed
- **Rank:** 3
- **Test:** `RestoredBackups.AreTakenThoughMostAreFromBeforeTheirRepairs`, `RestoredBackups.AreToldFromRetiredLunsByTheirWwids` in `tools/sim/stories/restored_backups_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

Disks 1 and 2 were repaired, and then restored. `maintain` said to add `--without 1`, then `--without 2`, and refused both together.

## Cause

A disk with an old copy number was always taken for a retired LUN.

## Fix

If every disk is there and most are behind, they are taken as restored, and vouch for no drain. That alone would let in a list with two retired LUNs. So the marks now have a hash of the WWID of each place's newest copy, which a repair and a maintenance write, and another LUN is still refused.

## Cost

[R521](R521.md), for disks with no WWID.
