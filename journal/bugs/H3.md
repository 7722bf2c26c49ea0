# H3. A disk counts as caught up while a running host's area is on one disk only

- **Status:** fixed
- **Rank:** 1
- **Test:** `StaleDisk.ARunningHostWhoseAreaIsLostEverywhereKeepsItsLeases` in `tools/sim/stories/audits_test.cc`
- **Found by:** the history does not say

## How it showed

A holder could write its record everywhere, but its area only to A. B and then A were restored, long apart. A rival was granted the holder's
lease. The test failed before the fix.

## Cause

A ballot passed a live host whose area was behind its record on every disk, if the old area had no entry for the lease.

## Fix

Such a host stands in the way of every name that its filter matches, until it has written its area again or has a verdict. The filter is in
the record, which a disk must have before it is caught up.

## Cost

While a running host can write its area to no disk, names that match its filter wait.
