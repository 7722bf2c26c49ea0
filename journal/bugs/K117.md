# K117. A host's leap to its wall clock makes one that has just joined look silent

- **Status:** fixed
- **Rank:** 3
- **Test:** `LateLeaps.MakeNoRunningHostLookSilent`, `LateLeaps.NorInStatusFromTheDisks` in `tools/sim/stories/late_leaps_test.cc`
- **Found by:** a reader of the journal, who wrote none of the code

## How it showed

[J5](J5.md) admitted it. In the simulator, a host with a wrong date moved the generation clock on by 51 days, and its running peers looked silent for that long. The same reader found a remainder in [T205](T205.md), which is [T501](T501.md).

## Cause

Silence was estimated by the generation clock. Hosts that start together each leap to their own wall clock, and follow the furthest only once they have read its pulse.

## Fix

A renewal that is dated before the last leap is timed from when the reader first saw it. Hosts know of a leap from their own clocks, or from the date of the last pioneer in the marks.

Having the joiner read the table before it leaps did not help. The leap comes at the end of a probation, before any of those hosts has an ID, and generations need it after a restore.

## Cost

A host that died before a leap, and has no verdict yet, looks silent to a new reader only from when that reader started.
