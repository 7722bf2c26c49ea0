# T943. The manual says that a disk which was repaired in place needs no `--restored`

- **Status:** fixed
- **Rank:** 3
- **Test:** `RestoredBackups.AreTakenThoughMostAreFromBeforeTheirRepairs`, `RestoredBackups.NeedTheOperatorsWordIfDisksWithNoWwidsHaveMoved` in `tools/sim/stories/restored_backups_test.cc`
- **Found by:** a tester of these fixes, who wrote none of the code

## How it showed

Disks with no WWID were repaired by a daemon that started after they went blank. After a restore, the maintenance asked for the option.

## Cause

Such a daemon cannot tell a blanked LUN from a new one, so the refusal is right. [R521](R521.md)'s sentence in the manual left that out.

## Fix

The page says so. Release 0.4.0 refused every such restore.

## Cost

None.
