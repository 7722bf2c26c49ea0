# R561. With no WWIDs, a maintenance takes retired LUNs that have gone back to a backup

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredBackups.AreNotTakenForRetiredLunsThatHaveGoneBackToThem` in `tools/sim/stories/restored_backups_test.cc`
- **Found by:** the work on R521

## How it showed

It is the rest of [R521](R521.md), and has its first story. That copies both LUNs before either is replaced.

## Cause

Every machine reads just what it would if the backup had been restored onto the new LUNs, as in [L25](L25.md).

## Fix

Disks with no WWID from before their repairs always need `--restored`. R521's two pieces of evidence are deleted.

This was built once before, and dropped because it refused the plain maintenance after an ordinary restore of such disks.

## Cost

That restore needs the option.
