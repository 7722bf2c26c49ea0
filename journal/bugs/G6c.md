# G6c. Nothing checks that the images have left an array that is replaced

- **Status:** fixed
- **Rank:** 2
- **Test:** `Repair.IsRefusedWhileAHolderMayWriteToTheOldArray`, `Repair.IsRefusedWhileAnImageIsOnAnOldArrayThatNoHostLists` in `tools/sim/stories/repairs_test.cc`; `ALinkThatNowLeadsToAnotherDeviceIsAReconnection` in `src/platform/disks/direct_disk_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

After a repair, takeovers drain the new array. An image that is still on the old one can then get a late write from its
last holder.

## Cause

Tenure sees an array only through its own LUN there. A first fix refused the repair while a host still used the old disk, which left
the case in which every host has the new address, and [T2](T2.md).

## Fix

While a lease may write to the disk's array, a repair is refused unless the new LUN is known to be on that array, or the operator adds
`--vacated`. It is known if this daemon used the old disk at the same address and on the same device, or if the LUN only missed a
maintenance, and no other host uses the old disk. An array that was declared gone has had the operator's word already.
The second story failed before this. An NBD server's address, or the file system of a file, stands for its device.

## Cost

Under leases, a repair at a new address needs `--vacated`. So does one on a host whose daemon started after the disk was lost.
