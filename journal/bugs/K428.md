# K428. A refusal names the wrong holder

- **Status:** fixed
- **Rank:** 3
- **Test:** `DisputedDisks.TheEntryNamesNoHolderWhoseWritesHaveEnded` in `tools/sim/stories/disputed_disks_test.cc`
- **Found by:** a tester of ballots, who wrote none of the code

## How it showed

One holder failed while an array was stalled. The next on that host, with another disk, failed and drained. Refusals and `who` then named the second for the first one's writes.

## Cause

All of a lease's ended holders had one name between them, the last one's.

## Fix

Each keeps its own, and the entry is worked out again from those that are left.

## Cost

None.
