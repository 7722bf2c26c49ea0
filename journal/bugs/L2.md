# L2. `tenure maintain` lets a generation fall

- **Status:** fixed
- **Rank:** 1
- **Test:** `BlindMaintenance.ExceedsAGenerationThatOnlyABadRecordAndItsPulseHad`, `BlindMaintenance.ExceedsAGenerationThatOnlyADiskThatIsLeftOutHas` in `tools/sim/stories/blind_maintenance_test.cc`
- **Found by:** the history does not say

## How it showed

A grant was on A and B. B was restored and A's record went bad, and after a maintenance the lease got a lower
generation. The first story failed without the fix. The same happens with no bad sector if A is left out.

## Cause

The floor leapt only if fewer than a majority of the disks showed a record. But a restored disk and one that missed the
grant both show one.

## Fix

Pulses count towards the highest generation, and the floor is always 2^44 above it, which is 203 days of the generation
clock. So it no longer rests on reading the newest record, unless every disk that is read has been cut off or restored
from longer ago than that. The leap of 2^48 for known damage stays.

## Cost

Generations jump at each maintenance. About 500 maintenances take them past 2^53, which some readers of JSON round, and
about 4,000 past the 56 bits of a ticket.
