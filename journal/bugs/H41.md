# H41. No witness counts for a host whose last pulse names no disks

- **Status:** fixed
- **Rank:** 2
- **Test:** `TroubledWitness.SpeaksForAHostWhosePulsesNameNoDisks`, `TroubledWitness.SpeaksForAHostThatHasJustRestarted` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** a review of H33's fix

## How it showed

In [H21](H21.md)'s story, the holder's pulses are those of 0.2.0. Or the last that the rival can read is a new daemon's first, and the rival has just restarted too. The rival was granted the lease with all 12 seeds of each.

## Cause

A better witness had to use two of the disks that the pulse names, and it named none.

## Fix

For a host of 0.2.0, judges go by the disks that acknowledged its pulse before. If a pulse tells of neither, any peer that uses a disk which the judge has not heard is a better witness.

## Cost

If a judge lacks a disk that a peer has, its verdict on such a host can be one renewal interval late.
