# H43. A better placed peer that does not watch a host does not protect it

- **Status:** fixed
- **Rank:** 2
- **Test:** `LoneWitnessesOfAFleet.HearFromAPeerThatWatchesOthers` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** the work on H33

## How it showed

In [H21](H21.md)'s story with 140 hosts, all who watch the holder have lost B, and about a hundred others have it. The rival was granted the lease with all 4 seeds.

## Cause

A pulse names only hosts whose pulses its writer reads, and in a large fleet that is one block of IDs.

## Fix

Each block has some watchers of every other. If all of those lack a disk that the lookout uses, and still do two renewal intervals later, it reads their block's pulses too, from every disk. Its own pulses then name those hosts.

## Cost

In that case only, one more read of that block by each such lookout in every two renewal intervals. It begins late, so judges wait for it: [H55](H55.md).
