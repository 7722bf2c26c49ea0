# T642. A disk that returns after the others were restored stops all grants, and a maintenance then erases the lost guests

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredBackups.OutrankADiskThatReturnsWithTheHistoryThatWasGivenUp` in `tools/sim/stories/restored_backups_test.cc`
- **Found by:** a second tester of the operator's tools, who wrote none of the code

## How it showed

Two disks were restored to before two maintenances, and had one without the third. When that came back, no lease was granted. The maintenance that the hosts advised kept the third disk's lost guests, and erased the true ones.

## Cause

Revisions were ordered by their numbers, which repeat after a restore.

## Fix

A revision follows another only if its floor is no lower, and since [K212](K212.md) the history that was given up has the lower floor. Hosts then ask for a repair of that disk. A maintenance goes by the history that most disks have, and counts the other disk as behind, even if its number is the same. Sealed labels take that history's cluster ID, so an interruption does not change the choice. If the old history stepped ahead of the date, [R500](R500.md) applies.

## Cost

None.
