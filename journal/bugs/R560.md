# R560. A young backup that looks like a stop still gives its guests for lost

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredBackups.KeepNoGuestUnaskedThoughItsHostLackedTheLastDiskOnlyAtTheEnd`, `RestoredBackups.KeepTheirGuestsOnlyOnTheOperatorsWord` in `tools/sim/stories/restored_backups_test.cc`
- **Found by:** the work on R520

## How it showed

It is the rest of [R520](R520.md) and [T783](T783.md). The test shows the last case.

## Cause

Such machines read exactly what they would after a stop or a power loss at the time of the backup, from which the guests must come back.

## Fix

With any lost guest, a maintenance needs `--keep-lost` or `--forget-lost`. R520's two guesses are deleted, with the two fields of the pulse that fed them. `--keep-lost` is still refused where the disks are known to be a backup.

This was built once before, and dropped because it refused the runbook's plain maintenance. A guest that boots on an old definition is worse than one more word.

## Cost

A plain maintenance is refused while a guest is lost.
