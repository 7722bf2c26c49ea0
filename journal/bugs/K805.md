# K805. An array that fails during a cold start delays the first grant by a fence time

- **Status:** fixed
- **Rank:** 4
- **Test:** `ColdStarts.AwaitNoSweepForAnArrayThatHasStalledMeanwhile` in `tools/sim/stories/cold_stalls_test.cc`
- **Found by:** a tester of 0.5.0, on real daemons

## How it showed

Three hosts stop cleanly, and boot again. One array stalls 10 s later. Every host joins at 60 s, but the first grant comes at 96 s. Until then the list of lost leases "cannot be read".

## Cause

Until a fleet has had time for a sweep, a host will not do without an unread disk that it could read. It took "connected" for that.

## Fix

A disk counts only if it answers, or has done so since the host joined, or a peer uses it.

## Cost

None. A disk whose connection has broken was passed over already.
