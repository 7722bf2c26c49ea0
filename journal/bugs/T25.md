# T25. An abandoned maintenance leaves the spare headers closed

- **Status:** fixed
- **Rank:** 3
- **Test:** `AbandonedMaintenance.LeavesASpareHeaderThatHostsCanJoinBy` in `tools/sim/stories/revisions_test.cc`
- **Found by:** tests of the operator's tools

## How it showed

A run was stopped just after it had announced itself, and hosts ran on. When the first header later went bad on a majority of the disks, no host could join, and none mended it.

## Cause

[G6d](G6d.md)'s announcement closed the second copy, and nothing opened it again.

## Fix

The announcement sets only the keeper. The test failed without the fix.

## Cost

None.
