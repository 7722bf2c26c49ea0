# T783. After most disks are restored, a stopped guest is started if its host lacked the other disk

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredWills.AreNotKeptIfAHostLackedTheDiskThatWasNotRestored`, `RestoredWills.ButAreIfThatDiskSawTheHostToItsEnd` in `tools/sim/stories/restored_wills_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A host lost its path to disk 2, redefined and stopped its guest, and left. Disks 0 and 1 were restored. A plain maintenance kept the guest, and `tenure-ha` started it as it had been.

## Cause

One disk with the maintaining machine's last pulse was taken to have every host's writes.

## Fix

If most disks are behind, the rest must have seen each host to its end: it left, renewed until the others stopped, or has a verdict that names no record which they lack. Otherwise the run asks for `--forget-lost`. A host that lacked the disk only for the cluster's last 10 s passes, as in [R520](R520.md).

## Cost

After such a restore, a host that had died but had no verdict yet also costs the list.
