# T788. A change of size erases a lost guest that a disk of another history hides

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredWills.OfAHistoryThatWasGivenUpHideNoGuestFromAChangeOfSize` in `tools/sim/stories/restored_wills_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

After [T642](T642.md)'s restore, `maintain --hosts` with every disk was not refused, and a lost guest was gone.

## Cause

The search for lost guests also read the disk of the history that was given up, whose wills had the higher revision.

## Fix

It reads only the disks of the last revision, and those that are sealed.

## Cost

None.
