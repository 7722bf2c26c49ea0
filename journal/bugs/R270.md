# R270. A joiner that lacks a disk and is frozen for a moment does not outlast its peers' leave

- **Status:** fixed
- **Rank:** 2
- **Test:** `FarArray.IsReadBeforeSuchAJoinerIsGrantedThoughAFreezeMadeEveryDiskLookFar` in `tools/sim/stories/laggards_test.cc`
- **Found by:** the search for [R951](R951.md)'s mistake elsewhere

## How it showed

In the simulator, C is 40 ms away. A host joins without B, is frozen for under a second, and is granted a lease on A and C. A loses that in silence, and a rival that passes over C is granted too. That came in 76 of 200 runs.

## Cause

The joiner held its claims only if it found one disk much slower than another. An answer that waits through a freeze makes a near disk look as slow as the far one.

## Fix

If it lacked that disk as it joined, it also holds them if the marks say that, within a fence time, some host was skipping a disk which the joiner uses. None of the 200 runs fails.

## Cost

A daemon that lacks a disk grants nothing in its first 3 s after such a mark, though no disk seems far to it.
