# K254. A restart of a rival's daemon ends its check-ins

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoreSigns.OutlastARestart` in `tools/sim/stories/restore_signs_test.cc`
- **Found by:** a tester of trust and restores, who wrote none of the code

## How it showed

The rival's daemon was reloaded or killed 5 s into its wait after a restore. It was granted the held lease 0.2 s later.

## Cause

The sign of the restore was in no note.

## Fix

All that the wait depends on is one note, with the time from which it counts. It is part of [the one wait](../one-probation.md).

## Cost

None. A restart no longer starts a newcomer's fence time again.
