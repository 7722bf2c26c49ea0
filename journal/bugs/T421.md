# T421. A far disk's note can lack a holder, and a silent loss on another disk then hides it

- **Status:** fixed
- **Rank:** 2
- **Test:** `FarCell.ShowsAGrantWhosePageCameAfterANeighboursNote` in `tools/sim/stories/far_cells_test.cc`
- **Found by:** a second reading of [T334](T334.md)'s fix

## How it showed

C was 40 ms away, so the holder passed over it. There its flag landed, then a neighbour's flag and note, and then its page.
Three minutes later A was rolled back in silence, and a rival on A and C was granted too. No release had this.

## Cause

A flag that goes with its page must still stand once the page has landed. Only the disks that the search waited for were flagged again if it did not.

## Fix

The read for the later note checks the flag. If it has fallen, the host raises another and writes the note for that.
