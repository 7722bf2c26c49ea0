# L31. A disk that is wiped while a replaced one waits to vote resets hosts

- **Status:** fixed
- **Rank:** 4
- **Test:** `BadSlots.KeepNoNewDiskFromVoting` in `tools/sim/stories/bad_slots_test.cc`
- **Found by:** the seeds

## How it showed

Seed 13035469, until [L32](L32.md)'s fix changed its course. The simulator counted a replaced disk as sound, and wiped another 8 s later. The daemons still said that the first could not vote until one host had its new address, and that host said so too.

## Cause

That host had died. One disk was blank, and on another the first slot of its ring was corrupt. A verdict needs the whole ring on a majority, and the new disk is admitted only after that verdict.

## Fix

That of [H39](H39.md).

## Cost

None.
