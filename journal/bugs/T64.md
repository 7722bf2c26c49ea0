# T64. A host that boots on snapshots compares too few pulses to notice

- **Status:** fixed
- **Rank:** 1
- **Test:** `SparseIds.SnapshotsAreNoticedThoughTheLowestLackTheThirdDisk` in `tools/sim/stories/sparse_ids_test.cc`
- **Found by:** tests of the core

## How it showed

A host booted on old snapshots of two disks and the real third. The host with the lowest ID had lost that third disk, and held a lease. The new host was granted it too, with a lower generation.

## Cause

Before its first grant, a host compared across its disks only the pulses of the same few IDs as in [T52](T52.md). None of those renewed on the real disk.

## Fix

It compares the pulse of every ID in use.

## Cost

A join reads up to one more sector for each ID from each disk, beside the four or so of its audit.
