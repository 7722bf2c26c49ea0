# T421. A far disk's note can lack a holder, and a silent loss on another disk then hides it

- **Status:** open
- **Rank:** 2
- **Test:** `FarCell.ShowsAGrantWhosePageCameAfterANeighboursNote` in `tools/sim/open_bugs/far_cells_test.cc`
- **Found by:** a second reader of [T334](T334.md)'s fix
- **Known issue:** In a cluster of over 192 hosts, a lease that was granted while one array was slow can be granted again if another array later loses writes with no connection broken. Restore a lock disk only with its target offline.

**This is a regression** of [P1](P1.md)'s fix.

## How it showed

C was 40 ms away, so the holder passed over it. There its flag landed, then a neighbour's flag and note, and then its page.
Three minutes later A was rolled back in silence, and a rival on A and C was granted too.

## Cause

A flag that goes with its page must still stand once the page has landed. Only the disks that the search waited for are flagged again if it does not.
