# H54. A dispute opens if no disk that answers shows that a blind claimant has ended

- **Status:** fixed
- **Rank:** 3
- **Test:** `RollingArrays.HoldUpNoGrantAfterManyBlindClaims` in `tools/sim/stories/rolling_arrays_test.cc`
- **Found by:** the work on T96 and H34

## How it showed

In [T96](T96.md)'s story, the ID's next holder writes the pulses of 0.2.0, or 17 more blind claimants have the ID while C is down. In [H34](H34.md)'s, every host goes down just as the late record lands.
A new daemon's first grant then waits a fence time.

## Cause

The reader sees a tagged record, a verdict that does not name it, and no pulse that does. It would see the same if that host still ran and the verdict were a stray's, and there it must wait: [H15](H15.md).

## Attempts

T96 and [H52](H52.md) pass the knowledge on wherever a host of this release has it and a sector has room. Here the successor never writes it, the pulse is full, or it ended with the hosts.

Keeping such verdicts in the notebook, and having joiners prefer such IDs, each narrowed it.

## Fix

[Incarnations](../incarnations.md). A verdict names the host, and not one version of its record, so a late record changes nothing: `LateRecords.HoldUpNoGrantIfEveryHostStopsAsTheyLand`. The board names a stranded record however many holders have followed it.

## Cost

As for [H35](H35.md).
