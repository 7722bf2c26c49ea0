# T785. A daemon that resumes drops all of `[image_names]` for one refused line

- **Status:** fixed
- **Rank:** 1
- **Test:** `Config.ASuccessorKeepsEveryImagesName` in `src/config/config_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

Release 0.4.0 ran with a line that had a no-break space, and crashed after the upgrade. Its successor granted a path whose image another host held.

## Cause

A successor does without any key that it refuses. That is safe for `[image_disks]`, but an image with no name has no lease.

## Fix

It keeps every line of `[image_names]` that has a name.

## Cost

None.
