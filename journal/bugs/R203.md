# R203. A verdict that needs a very slow disk comes only by luck

- **Status:** fixed
- **Rank:** 4
- **Test:** `SlowJoins.MissNoEpochOrGenerationThatOnlyTheSlowDiskShows` in `tools/sim/stories/slow_joins_test.cc`
- **Found by:** a story that failed when its timing shifted

## How it showed

One disk was restored and another took 8 s for a request. The only host granted nothing for 5 minutes, as the restored disk stays unshared until the verdict on a dead host.

## Cause

The judge's read of that host's ring is eight requests. Within the slow disk's window they took several round trips, and it waits for 12 s.

## Fix

In a small fleet, a judge that cannot do without a slow disk sends them at once.

## Cost

None.
