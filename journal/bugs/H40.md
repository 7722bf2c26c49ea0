# H40. A witness that dies in a renewal, or keeps restarting, lets a lone verdict through

- **Status:** fixed
- **Rank:** 2
- **Test:** `TroubledWitness.IsBelievedAfterItDiedInARenewal`, `TroubledWitness.IsBelievedWhileItKeepsRestarting` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** a review of H38's fix

## How it showed

In [H21](H21.md)'s story, the third host's daemon dies as it renews, and is back after 12 s. The rival was granted the lease with 10 of 12 seeds. If that daemon restarted every 5 s, it was with 3.
A judge that restarts too gave no such verdict, as it first waits a fence time for its new connections.

## Cause

[H38](H38.md)'s fix had judges go by the pulse before a daemon's first, until the expiry. But a first pulse that is a retry is followed at once by a second, which also comes before the daemon has looked at anybody.
And a daemon that keeps crashing sends only first pulses.

## Fix

The witness keeps its own word, and judges keep no old pulses. The notebook has the hosts that its last pulse named and the disks that it used, and what a young daemon has seen so far.
For a renewal interval, a new daemon's pulses repeat whichever of those is younger than the expiry.

## Cost

A pulse has one more byte, which 0.2.0 ignores. A new daemon commits its notebook eight more times.
A lone verdict waits for as long as the word is repeated, so for less than the expiry more. With restarts every 2 to 14 s, a dead host's lease moved within 90 s with all 12 seeds.
