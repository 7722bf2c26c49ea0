# H52. A blind claimant's late record opens a dispute if its judge stops before the drain

- **Status:** fixed
- **Rank:** 3
- **Test:** `LateRecords.HoldUpNoGrantIfTheJudgeStopsBeforeTheDrain` in `tools/sim/stories/late_records_test.cc`
- **Found by:** the work on H34

## How it showed

In [H34](H34.md)'s story, the judge loses power just after its verdict. A daemon that reloaded 15 s later granted nothing, with all 8 seeds.

## Cause

Only the judge read the record again as the disks drained.

## Fix

Every host that drains for a blind claimant, and knows of its verdict, does so. That includes one that takes over the drain from a judge that has stopped or has no ID, or makes it again after one of 0.2.0.

## Cost

Each such host reads one more sector for each disk. What is left is in [H54](H54.md).
