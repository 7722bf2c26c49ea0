# F400. A daemon crashes as it resumes, if a disk has just left

- **Status:** fixed
- **Rank:** 3
- **Test:** `Seeds.Resizing` in `tools/sim/CMakeLists.txt`
- **Found by:** seed 8000241

## How it showed

The number of disks had gone from five to three, and a daemon was killed. The next one crashed.

## Cause

Its notebook told of an unended write of a will on a disk that had left, and `Pen` used that place's link, which the new daemon did not have.

## Fix

Such places are dropped, as they were for pages. So are those with unended filler. No story has this scene, so a redraw can lose the test.

## Cost

None.
