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

## Cost

Damage of another shape, such as two sectors of noise, cannot be told from data. It is still refused, with the remedy.
