# W30. A record whose filter is full does not say how long its host's queues are

- **Status:** fixed
- **Rank:** 2
- **Test:** `Drains.SoItDoesIfTheHolderHasInheritedAFullFilter`, `Drains.AMaintenanceKeepsTheBoundWithTheDutyToDrain` in `tools/sim/stories/backlogs_test.cc`
- **Found by:** a reading of W17's fix

## How it showed

In the simulator, after `maintain --without`, the holder of ID 1 died with 1,024 writes queued in an array that serves hosts by turns. The rival was granted a lease whose writes could still land.

## Cause

[W17](W17.md) keeps the number in four spare bits of the filter. A full filter, which stands for holders that nobody can name, has them all set, so it was taken to give none.
For the same reason the record that a maintenance leaves for a disk that it left out did not have the old hosts' number.

## Fix

The bound in the header has since replaced this fix and its mutations: see [W20](W20.md).

In a full filter those bits are inverted, so all set still means none, as 0.2.0 writes it. No state uses them, so the filter matches every lease as before.

A maintenance puts the greatest number of the old records into the one that it leaves. It notes that in the sealed headers too, for a run that is interrupted.
The successor to a hidden record keeps the number of the last record that it can read. The hidden record's own is [W31](W31.md).

The tests fail under the mutations `full-filter-has-a-depth` and `seal-keeps-the-depth`. `Filter.TwoTogetherHaveTheGreaterDepth` demanded that a full filter lose the number, and now demands that only those four bits differ.

## Cost

A sealed header has one more field, which 0.2.0 ignores. Checks are as long after `maintain --without` as they were before it, until that disk has drained and the daemons have restarted.
