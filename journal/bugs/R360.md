# R360. A machine that has heard of longer timers takes the word of a peer that has not

- **Status:** fixed
- **Rank:** 2
- **Test:** `LongerTimers.AreAwaitedThoughAPeerStartedSooner` in `tools/sim/stories/longer_timers_test.cc`
- **Found by:** a tester of the fix of [T800](T800.md), who wrote none of the code

## How it showed

Every disk went back to before the timers grew, while a holder was cut off. A new machine voted after 38 s. One that had noted the longer timers then took the lease, 36 s early.
The tester saw it once, and the story reproduces it.

## Cause

A peer that votes ended any probation, and excused the drain checks that follow one. This peer had waited, and drained, by the shorter timers.

## Fix

A host whose disks lacked the timers that it had noted takes no peer's word, until it has waited and drained by itself. [T800](T800.md)'s limit has since replaced that: every such peer waits long enough.
At first it only waited by itself, and the story showed it taking an ID with no drain check.

The new machine can still take the lease itself. That is T800.

## Cost

Such a host waits the longer fence time once, even beside running peers. If it cannot reach a disk, it grants no lease that needs a drain there until it can.
