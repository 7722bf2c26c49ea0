# R440. A receipt that is zeroed on a disk that a spare ID's holder never reached lists a stopped guest

- **Status:** open
- **Rank:** 3
- **Test:** `SpareWill.ListsNoStoppedGuestWhoseOnlyReceiptAtHandIsZeroedOnAnUnfilledDisk` in `tools/sim/open_bugs/unfilled_wills_test.cc`
- **Found by:** the fix of [R429](R429.md)
- **Known issue:** With one array down, a guest that was lost on a host with a spare ID can be listed again after it was restarted and stopped. That takes a second array that this host never reached and that zeroes a sector, and a third that the guest's next host lacked. Stop it again.

## How it showed

In its story. The dead host never had B, and its guest's next host lacked C. B turned the receipt to zeros, and the host that listed lacked A.

## Cause

The disks that answer read as they do if the guest was never rescued.

## Fix

Counting zeros as damage on every disk was built and run. This story passed, and `SpareWill.OfAHostThatNeverHadOneDiskIsListedWhenAnotherFails` failed: no guest of that host came back. That takes two faults, and this takes four.

## Cost

None.
