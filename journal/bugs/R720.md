# R720. A request that waited for its host to join is answered late if the disks then stall

- **Status:** fixed
- **Rank:** 4
- **Test:** `LateRefusals.ARequestIsAnsweredThoughTheDisksStallAsItsHostJoins` in `tools/sim/stories/late_refusals_test.cc`
- **Found by:** CI's seeds

## How it showed

At `0557980`, a request had no answer 15 s after its wait in seeds 2914 and 5841, and in 12420 and 12534 with `--luns`.

## Cause

A request waits up to 12 s for its host's probation. If the disks stall just as that ends, it takes 3 s more to call them silent. Nothing bounded the sum.

## Fix

At its last look before the 15 s are up, a request is refused if no disk is slow, and too many have kept the host waiting for a quarter of a second.

## Cost

Such a request might have been granted a moment later.
