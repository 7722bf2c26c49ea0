# T423. Old data in a spare ID's will holds up the list of lost leases while a disk is down

- **Status:** open
- **Rank:** 4
- **Test:** `SpareWill.WithOldDataOnOneDiskIsListedWhileAnotherIsDown` in `tools/sim/open_bugs/spare_wills_test.cc`
- **Found by:** a second reader of [T301](T301.md)'s fix
- **Known issue:** If a lock LUN had other data before, and a host first took a spare ID while that LUN was slow or away, then after that host's death `tenure lost` fails while another array is down. Zero a used LUN before you format it.

## How it showed

B had old data, and the host lacked B for its first minute. It died, and then A did. The list was refused.

## Cause

A spare ID's will is filled once, on the disks that are quick then. Old data cannot be told from a damaged receipt. [T422](T422.md) has the option.
