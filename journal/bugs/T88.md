# T88. On idle arrays of over 10 ms, one hiccup near a death stops the fleet's starts and reports

- **Status:** fixed
- **Rank:** 4
- **Test:** `Hiccups.NearADeathStopNoWorkOnIdleArrays` in `tools/sim/stories/idle_arrays_test.cc`
- **Found by:** tests of the core

## How it showed

On arrays of 12 to 18 ms, one stall of 0.5 s near a host's death made new names wait up to 14 s on every host, and `leader` and `status` failed. The test showed both, on arrays of 12, 30 and 60 ms.

## Cause

One answer over 150 ms makes a disk slow, and work there gives way to a takeover. Only an answer under 10 ms ended that, or a rest, and such an array never gives one.

## Fix

An answer is also quick if it takes under twice the disk's usual delay, up to 150 ms. That delay is learnt only while the disk is not slow.

The original cases on slower arrays have other causes: see [W22](W22.md).

## Cost

A takeover on such an array may meet a queue as long as the array's own delay.
