# T787. A host leaves before its last releases are saved, so guests that were stopped come back

- **Status:** fixed
- **Rank:** 3
- **Test:** `LastReleases.AreSavedBeforeTheirHostLeaves`, `LastReleases.ThatCannotBeSavedGetNoHostReset` in `tools/sim/stories/last_releases_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

Three guests ended during a stall of 7 s, while a shutdown waited for them. The host left, and `tenure-ha` started two of them elsewhere.

## Cause

A host that leaves gave its last releases 2 s, and then dropped the version of its will that had them.

## Fix

It goes on renewing and waits for the will, for a fence time at most. It stops 3 s before its expiry, and still disarms: that outage is [R400](R400.md). A first version waited until the expiry itself, and the host was reset.

## Cost

Such a leave lasts as long as the stall.
