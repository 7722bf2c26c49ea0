# F903. `tenure disk add` of two disks succeeds after it has added two others

- **Status:** fixed
- **Rank:** 3
- **Test:** `Resizing.SucceedsOnlyForTheDisksThatWereAskedFor` in `tools/sim/stories/resizing_test.cc`
- **Found by:** the outside check, on real processes

## How it showed

`disk add F G` waited behind `disk add D E`, whose daemon was then reloaded. It exited with 0, and said that every host used the two new disks. F and G were never touched.

## Cause

A leader first finishes any change that it finds under way. It took any growth for the one that it had been asked for.

## Fix

It compares the addresses. If they differ it answers that the disks were changing, as it already did for a removal.
