# T423. Old data in a spare ID's will holds up the list of lost leases while a disk is down

- **Status:** fixed
- **Rank:** 4
- **Test:** `SpareWill.WithOldDataOnOneDiskIsListedWhileAnotherIsDown` in `tools/sim/stories/spare_wills_test.cc`
- **Found by:** a second reading of [T301](T301.md)'s fix

## How it showed

B had old data, and the host lacked B for its first minute. It died, and then A did. The list was refused.

## Cause

A spare ID's will was filled once, on the disks that were quick then. Old data cannot be told from a damaged receipt.

## Fix

That of [T422](T422.md). If the host never reached that disk before it died, its guests are still missing: see [R430](R430.md).
