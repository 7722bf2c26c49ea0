# L8. A watcher does not hear of a leader whose ring was lost

- **Status:** fixed
- **Rank:** 3
- **Test:** `LostRings.ALeaderWhoseWritesFailForAMomentIsHeardOfOnceItHasRecovered`, `LostRings.ALeaderWhoseDaemonRestartsIsHeardOfOnceItHasResumed` in `tools/sim/stories/lost_rings_test.cc`
- **Found by:** the history does not say

## How it showed

Among 150 hosts, a winner's writes failed for 0.1 s at its grant, or its daemon restarted. A watch went on saying that nobody led,
for up to 73 s.

## Cause

A bell was written once, whatever came of it.

## Fix

A write of a bell that fails is due again. A daemon that resumes rings for each lease that it holds alone or offers, since it has
yet to read who watches. The tests failed without the fix.

## Cost

A restart writes up to 64 more sectors on each disk, and watchers of free leases that share those bells read the table once.
