# A203. A lease can name a disk whose addition is then taken back

- **Status:** fixed
- **Rank:** 2
- **Test:** `AfterAChange.HasEndedANewDiskTakesLeasesAndNotBefore` in `tools/sim/stories/after_changes_test.cc`
- **Found by:** the work on K752, by reading

## How it showed

In the simulator, a lease was granted with image disk 3 while that disk waited. If the growth is taken back, no takeover waits for that array.

## Cause

A disk counted for leases from the first step, and a change that is taken back looks for no images.

## Fix

Until the change has ended, a new lease that names a new disk is refused, unless it names every disk. That lasts about a minute.
