# T93. One slow array keeps every host from joining for minutes after a power loss

- **Status:** fixed
- **Rank:** 4
- **Test:** `SlowJoins.TakeFewRoundTripsAfterAPowerLoss`, `SlowJoins.TakeFewRoundTripsBesideBlindPeers`, `SlowJoins.MissNoEpochOrGenerationThatOnlyTheSlowDiskShows`, `SlowJoins.LeaveRoomForAHostThatNeedsTheSlowDisk` in `tools/sim/stories/slow_joins_test.cc`
- **Found by:** tests of the core

## How it showed

Three hosts, in a table for 800, lose power. One array takes 3 s for a request, and the other two are healthy. No host had joined after 480 s, where 0.2.0 took 70 s.
A host that booted beside daemons that had just reloaded had not joined after 308 s.

## Cause

Since [N1](N1.md)'s fix, a blind joiner reads the whole survey from a slow disk before it claims an ID. That is over 3,000 sectors, and the disk's window let through as few as 32 in a round trip.

## Fix

The joiner reads the same sectors, in blocks of 512 that do not wait for the slow disk's window. After a block that fails, it goes on from there.

The window protects renewals, so it is passed over only if every running host has a majority without that disk. With no such check, 200 joiners had a host reset that needed the slow array.

Reading only the claimed ID's sectors would be quicker, but the slow disk may hold the only record of another ID's generations. A joiner that misses that record grants a lower one.

The first two tests fail without the fix. The others each fail with one of its mutations.

## Cost

N1's wait remains, and is now seven round trips. On real processes, in one run each, all three hosts joined after 92 s with an array that takes 3 s, and after 137 s with one that takes 8 s.
In the simulator, 800 hosts joined after 94 s with the first.

While some running host needs the slow array for its majority, joiners are as slow as before. Their log names the remedy. A peer that runs 0.2.0 is taken to use the disks that acknowledged its last pulse: [H36](H36.md).

A daemon that has reloaded does not claim an ID, and is not helped. That was [H30](H30.md).
