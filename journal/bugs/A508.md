# A508. A host that lacks a disk gives an old list while that disk refuses a member's writes

- **Status:** fixed
- **Rank:** 2
- **Test:** `FirstSweeps.ReachEveryMemberThoughThatWillsDiskRefusesWrites` in `tools/sim/stories/first_sweeps_test.cc`
- **Found by:** an audit of 0.5.0, from what [S263](S263.md)'s fix left

## How it showed

In its story, which is [T1000](T1000.md)'s with errors for the finder's writes to the disk that has the newer will. The finder listed the guest that had run, and the other host then listed the stopped one.

## Cause

A sweep wrote to every disk that answered, so it could not end while one took no writes. S263's fix therefore held no list back meanwhile.

## Fix

A sweep reads every disk that answers, and writes to those that take writes. Its note makes good the losses of only those, and its host sweeps again until the rest have had their turn. So a sweep can always end, and S263's exception is gone.

## Cost

While a disk refuses writes, the first list of a host that finds a newer will waits for the sweep, as it does otherwise.
