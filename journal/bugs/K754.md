# K754. A refused `disk add` makes a later maintenance stop halfway

- **Status:** fixed
- **Rank:** 3
- **Test:** `AfterAChange.ThatWasRefusedNothingHasBeenWritten`, `AfterAChange.ThatWasCutShortAMaintenanceCanAddTheDisks` in `tools/sim/stories/after_changes_test.cc`
- **Found by:** two testers of 0.5.0, on real processes

## How it showed

After a `disk add` that exited with 2, `maintain --add-disks` sealed the cluster, and then said that disk 3 had been replaced. No host could join.

## Cause

The command marked both free places as gone before its checks. A maintenance gave a new disk the copy number 0, which is behind that mark.

## Fix

The checks come before any write. A maintenance gives a new disk the next copy number for its place, which covers a growth that was cut short or taken back.
