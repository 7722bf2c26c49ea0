# R521. With no WWIDs, a maintenance takes retired LUNs that were replaced behind the same address

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredBackups.AreToldFromRetiredLunsThatSawEachOthersRepairs`, `RestoredBackups.NeedTheOperatorsWordIfDisksWithNoWwidsHaveMoved` in `tools/sim/stories/restored_backups_test.cc`
- **Found by:** the work on K431

## How it showed

Two of three disks were replaced. A maintenance was given the two old LUNs and the third disk, and opened them as a new revision.

## Cause

Each has the same bytes as the new LUN would after a restore to before its repair, and no name. The runbook's maintenance must accept restored disks.

## Fix

Disks with no WWID are taken only on two pieces of evidence. Otherwise the maintenance is refused, and names `--restored`.

- Every repair of their places was at the address and on the device where the daemon had used the old disk.
- None of them shows the repair of another. A repair is posted on a majority, so if most disks are retired, one of those has the mark of the first to go. Disks from one backup that missed their own repairs have no such mark.

Retired LUNs that have also gone back to a backup pass both, which was [R561](R561.md). Its fix replaced both.

## Cost

Such a restore needs the option if the disks have moved, or are from backups with a repair between them. Release 0.4.0 refused it outright.
