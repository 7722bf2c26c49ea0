# H57. A stray's drains count for a blind claimant once its ID is used again

- **Status:** fixed
- **Rank:** 2
- **Test:** `ClaimantsOnFiveDisks.AreDrainedOnceAnAuditHasClearedTheirFlag`, `ClaimantsOnFiveDisks.AreDrainedIfTheStrayRanLonger` in `tools/sim/stories/succeeded_claimants_test.cc`
- **Found by:** a reading of H32's fix, and tests of the core on real processes

## How it showed

It is [H32](H32.md)'s story on five disks, where Y's ID can be used again before A returns. Y's lease was then granted while B held Y's write, in 10 of the 12 runs of the tests.

## Cause

Nobody keeps Y once a majority shows its successor, so only the notice's flag told Y's drains from the stray's. Any higher `highest` clears that flag: the stray's own, or the successor's when an audit posts it.

## Fix

A host that inherits from a blind claimant marks the filter. Until the ID's next verdict, readers count only their own drain checks for it. The successor counts those too, and the drains that it knew of when it joined.

## Cost

The format is still 2, as the mark is a name that no lease has. While some disk has not drained for such a claimant, each host that wants one of its leases checks the image's array itself, and must reach it.
A filter with many hundreds of names may match the mark by chance, with the same cost.
