# M2. With one array down, a host that reuses an ID is refused every name

- **Status:** fixed
- **Rank:** 1
- **Test:** `ReusedId.DoesNotTakeItsOwnClaimForAPredecessors`, `ReusedId.DoesNotTakeItsOwnClaimForAPredecessorsWhoseAreaIsLost` in `tools/sim/stories/reused_ids_test.cc`
- **Found by:** the history does not say

## How it showed

One array was down, and a host booted into the ID of one that had died with a lease. Each name that it asked for with the default
image disks was refused: "its last holder is gone, but its writes may still land on disk 2".

## Cause

A bid's own claim makes its own host a suspect. That host's record said `inherited`, so the ballot took the match for a
predecessor's.

## Fix

For its own ID, a host matches the name against only the filter that it inherited, and then looks it up among the bequests
([P7](P7.md)). The tests failed without the fix.

## Cost

None
