# T721. After a majority is restored, a maintenance leaves the true wills on one disk

- **Status:** open
- **Rank:** 2
- **Test:** `RestoredWills.AreBroughtUpToDateByAMaintenance` in `tools/sim/open_bugs/restored_wills_test.cc`
- **Found by:** a tester of the fixes to restores, who wrote none of the code
- **Known issue:** After most disks are restored and maintained, the list of lost guests is as in the backup, or empty, if the other arrays are down when the hosts start. Keep every array up for the first minute.

## How it showed

Disks 0 and 1 were restored, and all three had a maintenance. Array 2 was down as the hosts started. A lost guest was gone from the list, and one that had been stopped was on it.

## Cause

A maintenance keeps or blanks each disk's wills by itself. Only the hosts' first sweep copies the newest to the other disks.

## Fix

None has been tried. The maintenance could merge the wills. Or it could post a loss for each disk that is behind, so that hosts believe its wills only after a sweep. Cordons and events may need the same.

## Cost

None.
