# R600. An array that returns late begins the probation again

- **Status:** fixed
- **Rank:** 4
- **Test:** `LateDisks.RestartNoProbationThatTheOthersHaveOutlasted` in `tools/sim/stories/late_disks_test.cc`; `test_a_row_meets_its_targets` in `tests/test_overload.py`
- **Found by:** CI

## How it showed

After [the one probation](../one-probation.md) came in, `starved/100` granted nothing for 7 s after its arrays recovered, on each of four seeds.

## Cause

The daemons' restart on slow disks was a sign of a restore. The two starved arrays then passed no audit for two minutes, so they still counted as having just returned.
When the stalled third answered, that made a new sign, and every host had to check in again.

## Fix

A return is no sign once a majority has kept its connections for a fence time since the last one. Each host has then renewed on one of those, or has been reset.
The late disk still needs its audit, and counts for the records that pulses name only if every disk answers. It never was a sign if the others had passed theirs.

`model/late_disk.pml` checks the rule.

## Cost

None. The fleet still grants nothing from that restart until the arrays recover: see [R602](R602.md).
