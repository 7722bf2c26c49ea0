# P6. A restart of every daemon starts a failover's clock again

- **Status:** fixed
- **Rank:** 4
- **Test:** `RestartedLookouts.KeepTheirClocksOnADeadHost` in `tools/sim/stories/restarted_lookouts_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A host died, and 40 s later every other ran `tenure restart`. The failover took 86 s. On real processes the same case now takes 46.1 s.

## Cause

The notebook did not have the times at which a host had seen its peers' pulses, so the successor began every fence time afresh.

## Fix

It has them for up to 256 peers, as of the last renewal or of an orderly restart. They are on the boot's own clock, so they stay true.

## Cost

Up to 16 KiB of notes at each renewal. A daemon of 0.2.0 notes none, so the restart that upgrades it still loses them.
