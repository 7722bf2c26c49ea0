# R443. After a power loss, a restored disk and a disk that is away can give an old list

- **Status:** open
- **Rank:** 2
- **Test:** `UnsweptWill.ListsNoStoppedGuestWhileNoHostReachesItsOnlyCopy` in `tools/sim/open_bugs/unswept_wills_test.cc`
- **Found by:** a tester who checked a record of requests, as part of [T861](T861.md)
- **Known issue:** If one disk is restored while the whole fleet is down, and another is away as the first host joins, `tenure lost` can be as old as the backup. Bring every array back before you boot hosts after a restore.

## How it showed

One array had missed a host's last changes, a second was restored, and the first host to join was cut off from the third. It listed a stopped guest, and not the one that had run.

## Cause

Two of three disks have failed at once, and no disk that answers has those changes.

## Fix

None is possible while a majority must suffice. The two disks read as they do if the power failed at the time of the backup, and one array stayed down. The guests must come back from that.

## Cost

None.
