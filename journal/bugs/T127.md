# T127. A daemon with long queues wipes out the marks as it resumes

- **Status:** fixed
- **Rank:** 3
- **Test:** `Marks.AreReadBeforeTheyAreFirstWritten`, `Drains.DaemonsWithLongQueuesResumeWithoutWipingTheMarks` in `tools/sim/stories/backlogs_test.cc`
- **Found by:** tests of the operator's tools

## How it showed

A disk was restored, and every host was then reloaded at once. Each held a lease, and had queues over 256 deep. Status showed the disk as `ok` 7 s after the restore, and not 47 s or more. No lease was granted twice.

## Cause

It came with the fix of [W31](W31.md). A resumed daemon posts the depth of its queues with its first record, before it has read the board. The marks are one sector, so that wrote zeros over the rest.
Any other early post, as of a takeover, could do the same.

## Fix

A daemon writes a disk's marks only once it has read them there. The board makes that read itself if need be. If it fails, the post waits for the next mending, as after a write that fails.

## Cost

At most one more read of a sector for each disk, before a daemon's first post.
