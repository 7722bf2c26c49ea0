# O3. One read of the table can reset its host on a fair array

- **Status:** fixed
- **Rank:** 4
- **Test:** `FairArrays.ResetNobodyAsLoadBeginsOnALargeTable` in `tools/sim/stories/fair_arrays_test.cc`
- **Found by:** the history does not say

## How it showed

800 simulated hosts on fair arrays with the least capacity that the manual allows. As load began, `starved-quick` reset three of them, and twelve once the expiry became 34 s.

## Cause

A host that has seen no slowness sends its largest request. The array serves it at once, and then serves that host nothing until the others have had as much.
The quick answer brings on a second request, so the next pulse waits out both. With windows of 576 sectors that took 35 s.

## Fix

Large requests have a window of at most 384 sectors. Two take 24 s. The pulse after that waits 8 s more, behind the pings and copies that the silence caused, so 416 still failed.
Earlier runs of `starved-quick` reset 12 hosts with 576, 2 with 512 and none with 384. A longer span would not help a host that has seen no slowness.

## Cost

A large read takes a round trip for every 384 sectors: three for the table at 800 hosts, where it took two.
