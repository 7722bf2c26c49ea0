# T721. After a majority is restored, a maintenance leaves the true wills on one disk

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredWills.AreBroughtUpToDateByAMaintenance`, `RestoredWills.GetTheirReceiptsWhereverTheRunIsKilled`, `RestoredWills.SoAreCordonsAndEvents` in `tools/sim/stories/restored_wills_test.cc`
- **Found by:** a tester of the fixes to restores, who wrote none of the code

## How it showed

Disks 0 and 1 were restored, and all three had a maintenance. Array 2 was down as the hosts started. A lost guest was gone from the list, and one that had been stopped was on it.

## Cause

A maintenance keeps or blanks each disk's wills by itself. Only the hosts' first sweep copies the newest to the other disks.

## Fix

Before it opens the disks, a maintenance gives each the newest wills, receipts, cordons and events that any has. That also covers a disk whose wills it has emptied, as they were from an earlier revision.

Posting a loss instead would have left the list unreadable until the third array was back, and done nothing for cordons.

## Cost

A maintenance reads each will that lists a lease, and writes what a disk lacks.
