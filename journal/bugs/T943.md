# T943. A disk that a new daemon repaired in place needs `--restored`

- **Status:** fixed
- **Rank:** 3
- **Test:** `RestoredBackups.AreTakenThoughMostAreFromBeforeTheirRepairs`, `RestoredBackups.NeedTheOperatorsWordIfDisksWithNoWwidsHaveMoved` in `tools/sim/stories/restored_backups_test.cc`
- **Found by:** a tester of these fixes, who wrote none of the code

## How it showed

Disks with no WWID were repaired by a daemon that started after they went blank. After a restore, the maintenance asked for the option.

## Cause

Such a daemon cannot tell a blanked LUN from a new one, and so cannot give [R521](R521.md)'s evidence.

## Fix

The set-up is refused, with its remedy: since [R561](R561.md)'s fix, every such restore needs `--restored`, whoever made the repair. Posting the disk's address would not have helped, as a retired LUN can return at the same one.

## Cost

None beyond R561's.
