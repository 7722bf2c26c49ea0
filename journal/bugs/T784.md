# T784. Forgotten guests come back from a disk that was left sealed

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredWills.DoNotComeFromADiskThatWasLeftSealed` in `tools/sim/stories/restored_wills_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

An array failed during a maintenance, which was run again with `--without 2 --forget-lost`. A later one with every disk listed the forgotten guest again.

## Cause

A sealed disk's wills counted whatever its revision, for the sake of a run that is killed as it opens the disks.

## Fix

Those of an earlier revision count only if a majority is still sealed in it. Otherwise the disk gets the others' wills.

## Cost

None.
