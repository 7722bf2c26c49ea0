# M3. A host with no rival loses the claim of its ID, every fence time

- **Status:** fixed
- **Rank:** 3
- **Test:** `ShortOfADisk.AHostGetsItsIdBackThoughOneDiskIsSlowToDrain` in `tools/sim/stories/short_of_a_disk_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A host rebooted and asked for its old ID. Its writes to A failed, and C took 0.3 s. It never joined. Both workloads of the review pass now.

## Cause

It claimed once A and B had drained, and counted C as lost, as the check there was a little behind. So it closed the door on B alone, which
spent the epoch.

## Fix

A claim waits for the check of each disk that takes its writes, and begins only once a majority of those has drained.

## Cost

None.
