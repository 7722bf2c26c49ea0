# T843. After most disks are restored, a stopped guest is started if the other disk never saw its host

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredWills.NorIfThatDiskNeverSawTheHost` in `tools/sim/stories/restored_wills_test.cc`
- **Found by:** a tester of these fixes, who wrote none of the code

## How it showed

A host joined without disk 2, stopped its guest, and left last. A plain maintenance kept the guest.

## Cause

[T783](T783.md)'s fix knew only of the hosts that the third disk showed.

## Fix

That disk must also have all that the restored ones show of each running host.

## Cost

None.
