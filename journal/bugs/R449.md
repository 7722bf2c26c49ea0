# R449. After a power loss, a host that loses a disk before the first sweep gets no grant in time

- **Status:** fixed
- **Rank:** 4
- **Test:** `EarlyLosses.OfADiskBeforeTheFirstSweepHoldUpNoGrant` in `tools/sim/stories/first_sweeps_test.cc`
- **Found by:** a second reader of the changed tests

## How it showed

[T861](T861.md)'s fix broke the first steps of `LateWrites.AnAcknowledgedWriteOfAnyKindIsReplayedOnOneDisk`.

## Cause

Until the first sweep, a read of the wills needs every disk that a peer uses. The host that lost the disk had begun that sweep itself. Its note said that the sweep went on, so the peers that had every disk waited for a third of the fence time.

## Fix

A sweeper that loses one of its disks stops, and takes its note back. A peer then sweeps within a few seconds.

## Cost

One write to each disk that it still has.
