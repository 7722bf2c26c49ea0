# R202. A join waits over a minute if one array stalls and another restarts

- **Status:** open
- **Rank:** 4
- **Test:** `StalledJoins.EndWithinAFenceTimeOfASecondArraysRestart` in `tools/sim/open_bugs/stalled_joins_test.cc`; `VotedOut.ARestartDelaysNoJoin` in `tools/sim/stories/voted_out_test.cc`
- **Found by:** the sweep of crossed faults
- **Known issue:** If one array stalls and a second restarts, no host can join until about 70 s after the stall began. Take a stalled array offline. To prevent it, vote a lost array out early, with `tenure disk remove`.

## How it showed

In run 593 a join took 30.3 s with `fast` timers, where 30.2 are allowed. It had passed only by its timing.

## Cause

A blind host claims no ID while a peer reaches a disk that has yet to be compared. An array that stalls on a standing connection counts as reached for a fence time and an expiry, as it may only be slow.

## Fix

A shorter time was tried for [R301](R301.md). It passed over a slow array that alone showed an ID as taken.

## Once the disk is voted out

After [the vote](../following-steps.md), a host joins within 5 s of the restart, or 10 with a cache. Until then the stalled array may be all that shows an ID as taken.

## Cost

None.
