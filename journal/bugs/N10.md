# N10. One damaged sector near the start of a disk stops every maintenance

- **Status:** fixed
- **Rank:** 4
- **Test:** `Maintenance.TellsDamageNearTheStartOfADiskFromOtherData` in `tools/sim/stories/maintenance_test.cc`
- **Found by:** the seeds

## How it showed

Seed 24828, one of three that failed from 20000 to 27999. Sector 4 of one disk was corrupt, and each run of maintenance was refused.

## Cause

It was a cost of [U1](U1.md): any lone sector there was taken for another program's superblock.

## Fix

While a copy of the signpost stands, two kinds of sector count as damage:

- One that differs in under 4 bytes from what Tenure leaves there: zeros, the signpost, or a trace of `format`. No signature is that short.
- One with no 8 zeros in a row, if it is the only strange sector. Every superblock has padding, and a cipher's data takes more than a sector.

Two more seeds that showed the bug on another schedule, 1847 and 6060, passed with the fix.

Seed 10313, under a first form of [T64](T64.md)'s fix, was this bug too: sector 1 was corrupt, as in the test. The test fails with either rule undone, which are the mutations `scratch-is-no-other-data` and `noise-is-no-other-data`.

## Cost

Damage of another shape, such as two sectors of noise, cannot be told from data. It is still refused, with the remedy.
