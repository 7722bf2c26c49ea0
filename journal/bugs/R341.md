# R341. The fleet keeps a crowded array full just as a late host needs it to renew

- **Status:** fixed
- **Rank:** 4
- **Test:** `LateReturns.FindRoomOnACrowdedArray` in `tools/sim/stories/late_returns_test.cc`
- **Found by:** the soak's plan of seed 2, in the simulator

## How it showed

As part of [Z1](Z1.md): with one array stalled and another at 2.5 IOPS a host, daemons that came back after 29.7 s were reset.

## Cause

The fleet keeps such an array's queue about 2 s long, and a new daemon needs two round trips in 3 s. Work gave way only from 32 s, and only for a host that had leases.

## Fix

On a disk whose delay is over 0.75 s, work gives way from 28 s. If every majority needs such a disk, it does so for a host with no leases too.
On arrays of 2 IOPS a host the resting fleet still kept the queue full, and 3 draws of 12 were reset. So a rest is twice as long while the queue stays over 1.2 s, which left 1 of 24.

## Cost

On such disks, other grants pause for 4 s longer after a death, and also for a silent host with no leases.
