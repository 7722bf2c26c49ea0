# K24. The simulator fails a run that sends the same sectors again in requests of other sizes

- **Status:** fixed
- **Rank:** 5
- **Test:** `SimulatedDisk.TheSameSectorsMayBeSentAgainInRequestsOfOtherSizes`, `SimulatedDisk.OneSectorThatDiffersInAnOverlapFailsTheRun`, `SimulatedDisk.SoDoTheSameBytesAtAnotherPlace` in `tools/sim/world/connection_test.cc`
- **Found by:** long runs of dense hosts

## How it showed

A busy host with many leases was cut from one array for 90 s. The run failed with "wrote sector ... while its write ... had not ended".

## Cause

A host may send a failed write again unchanged, and its window decides how that is cut into requests. The check excused only a request with the same start and length.

## Fix

It compares each sector that two requests share, and names the first that differs. Only single sectors are atomic, so equal sectors may land in any order.

## Cost

None.
