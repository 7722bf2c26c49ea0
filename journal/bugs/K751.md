# K751. After a change in the number of disks, a replaced disk never counts for a host that boots

- **Status:** fixed
- **Rank:** 3
- **Test:** `AfterAChange.ADiskThatWasVotedBackInCountsForAHostThatBoots` in `tools/sim/stories/after_changes_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

After `disk add` and then `disk replace 1`, array 0 went down. No host that booted could join.

## Cause

The new disk's header got the whole step, which said that it was out, and was refreshed only when the places changed. A host that booted went by that vote, and needed both other disks before it could read the marks.

## Fix

A header that has a vote is refreshed whole, at any later step. That alone would leave a power loss before the refresh, so a host that boots also goes only by a header's places as it looks for its cluster. It then polls the marks on any one disk, as it always did. That mends clusters that 0.5.0 has left so.

It costs one more write of such a header.
