# T801. A host of release 0.4 joins during the head start

- **Status:** fixed
- **Rank:** 2
- **Test:** `Levels.OfANewRevisionKeepOutHostsThatDoNotWait` in `tools/sim/stories/levels_test.cc`
- **Found by:** a tester of the fix of [S1](S1.md), who wrote none of the code

## How it showed

An old daemon joined at once, and left [the head start](../the-first-join.md) unused. Every disk then went back to its format, which breaks the Minority assumption.

## Cause

The head start rests on every other host's waiting a fence time. One that does not wait has S1 itself, too.

## Fix

`tenure format` and `tenure maintain`, which give the head start, now write feature level 1. Release 0.4 refuses such disks. Those that it formatted itself stay at level 0, so a rolling upgrade still works.

## Cost

After the first format or maintenance with this release, no host can go back to 0.4.
