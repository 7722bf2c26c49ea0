# A202. If a replacement loses its host and its new disk, the old disk stays out

- **Status:** fixed
- **Rank:** 4
- **Test:** `Plan.IsTakenBackIfItsHostAndTheNewDiskAreLost` in `tools/sim/stories/replacement_plans_test.cc`
- **Found by:** a tester of 0.5.0, by reading

## How it showed

In the simulator, the old disk worked and had no vote for good. The loss of one other array then reset every host.

## Cause

A host that could not reach the new disk left the plan to others, with no end.

## Fix

After five minutes it gives the plan up, and votes the old disk back in.
