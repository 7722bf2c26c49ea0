# R223. A disk that is lost in a host's first two seconds cannot be repaired by it in time

- **Status:** fixed
- **Rank:** 4
- **Test:** `EarlyRepairs.WaitForNoProbation`, `EarlyRepairs.NeedAWordOnMostDisks` in `tools/sim/stories/early_repairs_test.cc`
- **Found by:** the fix of [S1](S1.md)

It was a regression, and the price of S1's fix.

## How it showed

The test is [K103](K103.md)'s story with its old timing.

## Cause

A repair takes a lease, so it needs an ID. The host claims none until a peer has renewed twice, and its peers cannot renew.

## Fix

A newcomer that is asked for a repair now posts a summons. Peers answer that on the disks that they still have, with no renewal. If those answers vouch for a majority, its probation ends.

Where they cannot, the wait stays: [R242](R242.md).

## Cost

One flag in each pulse.
