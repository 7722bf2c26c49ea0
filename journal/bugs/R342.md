# R342. Pulses stay rare after the arrays have recovered, so hosts ride out 4 s less

- **Status:** fixed
- **Rank:** 4
- **Test:** `LateReturns.AreInTimeSoonAfterACrowdedSpell` in `tools/sim/stories/late_returns_test.cc`
- **Found by:** the soak

## How it showed

In 20 minutes with 800 hosts, 12 were reset by outages of 29.3 s that began 5 to 20 s after a slow spell had ended. Their last renewals were about 5 s old.

## Cause

Pulses thinned with no longer span if a queue had been long at any time in the spell, which itself lasts a minute after the last slow answer. An interval that had begun was never cut short.

## Fix

They thin only while every majority has a disk that lacks room now, or that lately did and is giving way to a takeover. A host looks again twice a second. [Z1](Z1.md) is what remains.

## Cost

A narrow array that the rare pulses have emptied gets frequent ones again, until it has a queue once more.
