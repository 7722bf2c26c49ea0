# S905. After disks are added, a certain fence does not wait for their arrays

- **Status:** fixed
- **Rank:** 2
- **Test:** `Resizing.ACertainFenceWaitsForTheNewDisks` in `tools/sim/stories/resizing_test.cc`
- **Found by:** A tester, on real daemons

## How it showed

`tenure node` ran while the cluster grew to five disks. Array 3 held writes, and the node died. `tenure fence --certain` said that its writes had drained.

## Cause

A growth widens only unmapped leases. A node lease names every disk itself, to override the map of images, so it kept the first three.

## Fix

A request for a node lease that names every disk counts as unmapped.
