# R440. A receipt that is zeroed on a disk that a spare ID's holder never reached lists a stopped guest

- **Status:** no fix possible
- **Rank:** 3
- **Test:** `ZeroedReceipt.ListsNoStoppedGuestWhoseOnlyReceiptAtHandIsZeroedOnAnUnfilledDisk` in `tools/sim/open_bugs/unfilled_wills_test.cc`
- **Found by:** the fix of [R429](R429.md)
- **Known issue:** With one array down, a guest that was lost on a host with a spare ID can be listed again after it was restarted and stopped. That takes a second array that this host never reached and that zeroes a sector, and a third that the guest's next host lacked. Stop it again.

## How it showed

In its story. The dead host never had B, and its guest's next host lacked C. B turned the receipt to zeros, and the host that listed lacked A.

## Cause

The disks that answer read as they do if the guest was never rescued.

## Fix

Counting zeros as damage on every disk was built and run. This story passed, and `SpareWill.OfAHostThatNeverHadOneDiskIsListedWhenAnotherFails` failed: no guest of that host came back. That takes two faults, and this takes four.

## Why no fix exists

In the first run the rescuer writes its receipt to A and B, and B turns each sector that the rescuer wrote for it back to the zeros that it had. In the second there was no rescue. In both, the host that lists reaches B and C.

It reads the same sectors, and no connection has broken. In the second the guest must come back from a majority.

## Checked

A language model that wrote neither the code nor the first argument checked it. On a sector that was never filled, zeroing is the silent loss of a write on the only disk that two hosts share, as in [G6b](G6b.md). A second copy of the receipt only doubles the sectors that B must lose.
A format that filled every spare ID would tell zeros from a loss. It could not do so for released disks, and a disk that went back to the filler would give the same wrong list.

## Cost

None.
