# T98. With a long `drain`, three write errors leave a host no margin

- **Status:** fixed
- **Rank:** 4
- **Test:** `LongDrains.LostSlotsLeaveAHostItsMarginForAStall` in `tools/sim/stories/long_drains_test.cc`
- **Found by:** tests of T87's fix

## How it showed

With `fast` timers and `--drain 40`, three renewals each met 0.5 s of write errors. `tenure run --notice 8` was then stopped on healthy arrays, and a stall of 8 s reset the host.

## Cause

[T87](T87.md)'s fix kept the last slot back until 3 s before the expiry, even while the disk took writes.

## Fix

The ring has six slots, and none is kept back. Once a disk has lost two, a pulse waits there until a third of the stall that is ridden out has passed since the last loss.
So errors of that length take at most four, and a host that meets no further error has its whole margin again after that third.

## Cost

With a `drain` over 2 s, a stall that begins within 10 s (`fast` 5.3 s) of the second error is ridden out for up to that much less. Errors that go on for longer than the timers ride out can still use up the ring.
