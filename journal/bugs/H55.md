# H55. A peer that watches other hosts is too late if a host's watchers have only just lost a disk

- **Status:** fixed
- **Rank:** 2
- **Test:** `LoneWitnessesOfAFleet.HearFromAPeerThatWatchesOthersAtOnce`, `LoneWitnessesOfAFleet.HearFromThatPeerIfTheWatchersLoseTheDiskLater`, `LoneWitnessesOfAFleet.HearFromThatPeerIfTheOnlyGoodWatcherDies` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** the work on H43

## How it showed

In [H43](H43.md)'s story, all but one of the holder's 139 peers lose B at the moment when the holder is shown the snapshot. The rival was granted the lease with all 8 seeds.

## Cause

The one peer must read of the loss in their pulses, see that it lasts, read the holder's pulse and write its own. That takes up to a minute, and the verdict is due within 44 s.

## Fix

Each pulse says which parts of the IDs its writer keeps reading. If peers have a disk of the host's that a lone judge lacks, and none of them watches the host, the judge waits until one does.
It gives up after two fence times, as a peer of 0.2.0 never will.

## Cost

A pulse has 8 more bytes, which 0.2.0 ignores. If a dead host had lost one path, and all its watchers have just lost another that some peer still has, its leases move up to 88 s later.
An array that is down for everybody causes no such wait.
