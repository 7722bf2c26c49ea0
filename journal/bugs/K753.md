# K753. No disk can be voted out, replaced or added while the arrays take a second

- **Status:** fixed
- **Rank:** 3
- **Test:** `SlowArrays.DoNotKeepADiskFromBeingVotedOut` in `tools/sim/stories/after_changes_test.cc`
- **Found by:** two testers of 0.5.0, on real processes

## How it showed

With arrays that answered in 1.1 s, `disk remove` exited with 2 after a minute, and named hosts that had no fault.

## Cause

A host adopts a step only if it has a majority under it. It asked four times a second which disks had its newest pulse, and on slow disks that pulse is nearly always in flight.

## Fix

It waits for the answers, and counts any pulse that a disk takes from then on, for up to half a fence time.
