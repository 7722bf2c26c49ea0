# A400. A judge forgets its only better witness while that one restarts

- **Status:** fixed
- **Rank:** 2
- **Test:** `LoneWitnessesOfAFleet.BelieveThatPeerThroughARestart` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** that story, once the fix of [K702](K702.md) had redrawn it

## How it showed

Of 140 hosts, one is shown a snapshot of A, and reaches B. The rest reach A and C, but for one that has every disk, and whose daemon keeps restarting. The first host gave verdicts on 33 that were running, and a lease was then granted 30 s early.
Release 0.5.0 gives the same verdicts with `TENURE_SEED_SHIFT` 3 and 5, too late for the story to see.

## Cause

A judge waits for some peer with more disks to watch the host. A new daemon's first pulse names no disks, so for that second the peer did not count.

## Fix

It counts until a pulse says that it lacks them.

## Cost

A verdict can come a second later after such a restart.
