# S520. A host that has failed to start a guest waits for its next turn twice

- **Status:** fixed
- **Rank:** 5
- **Test:** `Fleet.InASmallClusterTheFirstThreeTriesFollowAtOnce` in `src/ha/fleet_test.cc`
- **Found by:** that test, once a packing gave the first try to the second host in the line

## How it showed

Two hosts each failed to start a guest, and its third try did not come within 10 s of the verdict.

## Cause

A failure puts a host behind the whole crew. It asked about the guest only when that turn had come, heard then of the other's failure, and began to count again.

## Fix

A host that has failed at a guest asks about it whenever its estate changes.

## Cost

One more check of each such guest for each failed start in its estate.
