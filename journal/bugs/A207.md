# A207. One upgraded host puts a vote in the headers, which keeps hosts of 0.5.0 out

- **Status:** fixed
- **Rank:** 3
- **Test:** `AfterAChange.NoVoteIsPutInAHeader` in `tools/sim/stories/after_changes_test.cc`
- **Found by:** a tester of the fixes to changes of disks, on real processes

## How it showed

A disk was voted out beside one upgraded host, and voted in while that was down. With another array down, no host of 0.5.0 could join.

## Cause

The first fix of [K751](K751.md) wrote every step to the headers, and 0.5.0 refreshes them only when the places change.

## Fix

A header that has the right places is rewritten only if it has a vote already.
