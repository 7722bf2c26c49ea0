# H13. Each ballot waits a second for a hung array that alone has a dead host's area

- **Status:** fixed
- **Rank:** 4
- **Test:** `StalledDisks.AreNotAwaitedByEveryBallot` in `tools/sim/stories/stalled_disks_test.cc`
- **Found by:** the seeds

## How it showed

Seed 13248 had a late handover during a trial for [N1](N1.md). In the story a second acquire took 1.004 s.

## Cause

A majority read that found no good copy waited 1 s for every disk that it had asked, however long that disk had been silent.

## Fix

It still asks a silent disk, but does not wait for it, as a read of all the disks already did.

## Cost

None.
