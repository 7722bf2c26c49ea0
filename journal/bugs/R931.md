# R931. In a large fleet a stale disk takes minutes to vote again

- **Status:** fixed
- **Rank:** 4
- **Test:** `Healing.IsNotTriedByAWholeFleetAtOnce`, `Healing.IsAwaitedByAFleetThatDoesNotAuditTheDiskMeanwhile`, `Healing.OfAnEmptyDiskWaitsForNoListOfEveryLease` in `tools/sim/stories/healing_test.cc`
- **Found by:** the soak, at 800 real hosts

## How it showed

A repaired disk stayed stale for over four minutes, and so did a restored one. Acquires took 5 to 26 s meanwhile, and daemons had 13 to 21 MiB. The next fault then met a fleet that was a disk short.
One repair failed after 114 s, with no word from the other disks.

## Cause

Three reads grew with the fleet:

- Every host audited the stale disk, since nobody may vouch for one. That is 5 MiB each, and void once the mark is lifted.
- Every host then checked whether it had caught up, within 10 s, and again each time that it failed. Their posts kept the board from ever being whole.
- The repair read all 60,000 leases, to learn that one was on the old array.

## Fix

A host that has a majority leaves the audit to the first three in rank. Those also check first, as urgent work, and look at the board again before they start afresh. Others join in slowly, and stop once the mark is lifted.
The repair stops at the first image. The second change alone was not enough: the disks still took 83 s, and over 3 minutes.
The whole fix has run only in the simulator: [K107](K107.md) stays open until a soak confirms it.

## Cost

If the first three hosts all lack the disk, it heals later: by an estimated 10 s in a fleet of 800.
