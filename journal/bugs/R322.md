# R322. On arrays that are merely busy, hosts ride out 4 s less while another is down, or after an error

- **Status:** fixed
- **Rank:** 4
- **Test:** `BusyArrays.LetHostsRideOutACutOrAHangWhileTheThirdIsDown`, `BusyArrays.LetADaemonBeAwayAsLongAfterWriteErrors` in `tools/sim/stories/busy_arrays_test.cc`
- **Found by:** the soak

## How it showed

Two soaks had 16 needless resets. Most of those hosts had last renewed 2 to 5 s before their outage began, though the arrays seldom took a second to answer.

## Cause

Pulses thinned before the span had grown if a disk was missing or had failed a write, and the rest counted as slow. Three answers of over 0.25 s did that for a minute, and so did one of 0.15 s during a takeover.

## Fix

It now takes both, or one of them and a queue that has stayed over 1.2 s in that spell. [The options](../span-before-pulses.md#only-for-a-crowd) have the figures, and [Z1](Z1.md) is what remains.

## Cost

Busy arrays get a pulse from each host every second, as they do with no disk missing.
