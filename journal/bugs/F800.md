# F800. A daemon hangs in a read while a disk is replaced

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_read_does_not_spin_once_a_disk_that_answered_stops_counting` in `tests/test_past_seeds.py`
- **Found by:** seed 9000161, once [F900](F900.md)'s fix had redrawn the seeds

## How it showed

The simulator ran that seed for 20 minutes with its clock standing still. A real daemon would have hung in the same loop, and its host would have been reset.

## Cause

Once a read has enough answers, it waits a while for the rest. If one of those answers then stops counting, as when its disk is voted out, it needs more again.
But it still asked to be woken at the end of that wait, also once that had passed. So it woke at once, for ever.

## Fix

It asks only for a time that is still to come. The loop was seen in a debugger. That a vote was the trigger is from reading the code. No story has this scene, so a redraw can lose the test.

## Cost

None.
