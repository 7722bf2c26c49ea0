# H58. A lone judge passes over a peer that has seen the host renew

- **Status:** fixed
- **Rank:** 2
- **Test:** `TroubledWitness.IsBelievedThroughAShortLossOfTheDisk`, `TroubledWitness.IsBelievedThroughARestartOfTheDisk`, `TroubledWitness.IsBelievedIfItLacksTheLyingDisk` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** tests of the core

## How it showed

In [H21](H21.md)'s story on real processes, the third host lost B for 7 s, or saw it restart, or had no path to A. The rival took the lease while the holder ran.

## Cause

A peer's word counted only if its last pulse named two of the host's disks as in use.

## Fix

It counts if any of the host's disks that the judge has not heard has answered that peer within a fence time. [H59](H59.md) is what remains.

## Cost

A pulse has one more byte. A dead host's verdict can be one renewal interval late if every other host hears just one of its disks, and they differ. So can that of a host which had lost one path, if a second array has just failed.
