# H38. A restart of the witness's daemon lets a lone verdict through

- **Status:** fixed
- **Rank:** 2
- **Test:** `TroubledWitness.IsBelievedThroughARestart` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** tests of H33's fix

## How it showed

In [H21](H21.md)'s story, the third host's daemon was killed and started again. The rival was then granted the lease while the holder's host ran, in 4 of 5 runs on real processes. The story failed with one of its 12 seeds.

## Cause

A daemon's first pulse says neither which disks it uses nor whom it sees. Judges took that for "none".

## Fix

A judge goes by the pulse before, until a later one says more, or the host's pulses have said nothing for the expiry. That also holds for the disks of the host that is being judged.

## Cost

A lone verdict can be one more renewal interval late for each such restart. This fix left gaps, and [H40](H40.md)'s has replaced it.
