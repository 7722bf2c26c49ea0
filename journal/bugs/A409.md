# A409. A short rollback takes an image disk off a dead reader's share

- **Status:** fixed
- **Rank:** 2
- **Test:** `UnripeWrites.TakeNoImageDiskOffADeadReadersShare` in `tools/sim/stories/unripe_writes_test.cc`
- **Found by:** a tester of 0.5.0, on real daemons

## How it showed

H lacks C, and has a share that names no image disk. A second reader on H names A, and is granted at once. A stalls with its write in the queue, H dies, and B goes back 0.01 s in silence. A writer on B and C is granted while A is still stalled.

## Cause

A reader that joined a share never ripened, though it may add disks to the entry. Nor did a rescue's taker that added some.

## Fix

Both write the entry again after the time to ripen, if they add a disk on a bare majority.

## Cost

Such a request takes 3 s while claims ripen.
