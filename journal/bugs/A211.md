# A211. A disk that is kept out stays `unverified` after its array restarts

- **Status:** fixed
- **Rank:** 4
- **Test:** `KeptOutDisk.ShowsAsOkOnceItAnswersAgain` in `tools/sim/stories/after_changes_test.cc`
- **Found by:** a tester of the fixes to changes of disks, on real processes

## How it showed

Status told the operator to wait, for good. For the same cause, each replacement sat out its whole limit before the vote.

## Cause

No audit covers a disk that is out.

## Fix

Such a disk shows as `ok` once it takes writes and is not stale, and a replacement waits only for that. It is still compared before it votes.
