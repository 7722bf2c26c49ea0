# No delta delay, and no appointed watchers

## The claim

The first design waited 2 s between closing an ID's door and reading back the nonce. Lamport's splitter
needs no delay: each step waits for its acknowledgement, so at most one claimant wins a disk. The delay
only widens the time in which a rival can spoil the claim. It was left out, and Spin agrees.

Two things went wrong, both found by seeds:

- Claims that overlap can all lose, which wastes the ID for a fence time. Fourteen hosts configured with
  one ID did so twenty times running. Losers now back off by the time that their claim took, doubling.
- With one disk lost, a door closed on one of the others could be neither claimed nor retired. Finishing
  the job was unsafe with one door sector, as a late write could reopen the next epoch's. There are now
  two, for even and odd epochs.

## Who watches

An observer's clock starts when it first sees a renewal, so somebody must look a few times a second.

| Option | Reads for each array, at 800 hosts | Catch |
| --- | --- | --- |
| Every host reads the table at each renewal | 15 MiB/s, computed | Adds up to 10 s to a failover unless phases happen to be spread |
| Three watchers at 4 reads a second | 2.2 MiB/s, computed | Needs an election, heartbeats, and a fast way to notice that all three have died |
| Every host samples once a fence time, at a random phase | About 2 MiB/s, measured | The gap is random: over 0.5 s about once in 400, computed |

The third was chosen, and the others were not built. Its period divides the fence time, so the sample
that starts a clock also ends one. It has no roles, and any subset of hosts may die. Waiters keep clocks
of their own, which covers the long gaps.

A wrong guess: I first restarted the clock at any newer renewal on any disk. A host cut off from two
arrays lands one more renewal on the third, so its failover took up to 57 s. A renewal that a majority
still lacks at the deadline came too late for its host, and is now ignored.
