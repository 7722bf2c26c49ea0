# X20. A host on young snapshots misses the first leave to pass over a far disk

- **Status:** fixed
- **Rank:** 2
- **Test:** `Laggards.AFirstLeaveHidesNoGrantOfAHostOnYoungSnapshots` in `tools/sim/stories/laggards_test.cc`
- **Found by:** a seed

## How it showed

One array became slow. 1.4 s later a host was shown snapshots of the other two, which have no WWID. It was granted a lease, and so was a peer that passed over the slow array.

## Cause

A host with new connections held its claims only if the marks, as it had last read them, told of a survey. The first survey came after that read.

## Fix

After a reconnection it holds them whenever a disk is far, whatever the marks say.

## Cost

Beside a far disk, such a host waits up to 5 s. [T420](T420.md) was what remained.
