# A409. A short rollback takes an image disk off a dead reader's share

- **Status:** fixed
- **Rank:** 2
- **Test:** `UnripeWrites.TakeNoImageDiskOffADeadReadersShare`, `UnripeWrites.NorOffThatOfAReaderWhichPresentedAnother` in `tools/sim/stories/unripe_writes_test.cc`
- **Found by:** a tester of 0.5.0, on real daemons

## How it showed

H lacks C, and has a share that names no image disk. A second reader on H names A, and is granted at once. A stalls with its write in the queue, H dies, and B goes back 0.01 s in silence. A writer on B and C is granted while A is still stalled.

## Cause

A reader that joined a share never ripened, though it may add disks to the entry. Nor did a rescue's taker that added some.

## Fix

Both write the entry again after the time to ripen, if they add a disk on a bare majority.

The first fix asked whether the reader had disks to drain. A tester showed that a presenter has none, though it adds its giver's. It now asks whether the share's own readers name them.

## Cost

Such a request takes 3 s while claims ripen.
