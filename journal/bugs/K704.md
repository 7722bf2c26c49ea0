# K704. A hidden holder is drained for only on the disks of its ID's next holder

- **Status:** fixed
- **Rank:** 2
- **Test:** `HiddenHolders.AreDrainedForThoughTheirIdHasAnHeir`, `HiddenHolders.AreDrainedForByHostsThatLackTheDiskOnWhichTheirJudgeSawThem` in `tools/sim/stories/hidden_holders_test.cc`
- **Found by:** a tester of 0.5.0, on real daemons

## How it showed

H lacks C, and is granted a lease on A and B. A stalls with H's write in its queue, H dies, and B goes back 0.02 s in silence. H boots again with its old ID, and is granted the lease while A is still stalled. The old write lands 2.5 s later.

## Cause

The dead host's disks were taken from its ID's newest pulse, which was the heir's. Even its own last pulse may be from before it regained a disk.

## Fix

A host [in doubt](../hidden-holders.md) may have written to every disk. The doubt passes to the heir's own verdict, until every disk has drained.

## Cost

As for [K703](K703.md).
