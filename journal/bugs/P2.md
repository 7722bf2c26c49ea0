# P2. A host on fresh snapshots grants a lease that a peer holds

- **Status:** fixed
- **Rank:** 1
- **Test:** `EveryDisk.OneSharedDiskKeepsAHostOnYoungSnapshotsOut` in `tools/sim/stories/every_disk_test.cc`
- **Found by:** the history does not say

## How it showed

A host was shown young snapshots of A and B, and the real C. It was granted a lease that a peer had just taken. The test failed before the
fix.

## Cause

Its ballot read the two snapshots, and skipped the one real disk.

## Fix

That of [P1](P1.md). A host with no real disk that keeps up is [G6b](G6b.md).

## Cost

As for P1.
