# X10. A bid that searched the cache blind misses a holder that an audit reveals

- **Status:** fixed
- **Rank:** 1
- **Test:** `BlindSearch.IsFollowedByADrainForAHolderThatAnAuditReveals` in `tools/sim/stories/searches_test.cc`
- **Found by:** reading the code

## How it showed

Only one disk still showed a dead holder's claim. A blind host won the lease by the other two disks' caches, and waited to drain. Then it audited all three, and was granted the lease with no drain check. No release had this.

## Cause

An audit ends the duty to drain for unknown holders, so an open bid lists its suspects again. But it listed only those that its search had picked.

## Fix

Such a bid withdraws, and makes a new ballot.
