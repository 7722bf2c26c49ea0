# F901. A rollback of 20 ms hides a grant that was made under leave

- **Status:** fixed
- **Rank:** 2
- **Test:** `RipeClaims.OutlastOldLeaveWhileItsHolderIsSilent` in `tools/sim/stories/ripening_test.cc`
- **Found by:** a tester, on real daemons

## How it showed

Only H lacks C, so it has leave, and is granted at once on A and B. It hangs, and A loses those 20 ms. 15 s later R starts without B, and is granted the lease. No host has had a gap.

## Cause

R remembered leave for only 15 s before its loss, and passed over a host that was silent before then. Both assume that an erased claim is written again within seconds, but its host may be silent for a fence time.
The Spin model never forgot leave, so the code had departed from it.

## Fix

Any date in the marks for a disk that the ballot needs is a gap, until a check has covered it. It reaches back as [a start's](F900.md) does. A host with such a gap gets no good of new leave either.

## Cost

One round of check-ins, the first time that a host loses a disk after another was far or missing.
