# R802. Idle hosts use more of newly narrow arrays for three minutes

- **Status:** open
- **Rank:** 4
- **Test:** `NewlyNarrowArrays.GetFewerPulsesWithinHalfAMinute` in `tools/sim/open_bugs/newly_narrow_arrays_test.cc`
- **Found by:** a second reader of the changed tests, who wrote none of the code
- **Known issue:** For three minutes after every array slows to 2 IOPS a host, idle hosts use over three quarters of that. Let requests wait longer.

## How it showed

`PulseCosts.NarrowArraysGetFewerPulsesUntilTheyAreWell` came to allow 1.7 requests a second for each host in those minutes, where it had allowed 1.4. They make 1.5.

## Cause

Since [N6](N6.md)'s fix, pulses get rarer only as the span grows.

## Fix

None was tried. Thinning them sooner reset hosts: see [the options](../span-before-pulses.md).

## Cost

None.
