# T701. Hosts that reboot beside a voting peer are granted nothing for up to a fence time

- **Status:** fixed
- **Rank:** 4
- **Test:** `ForcedWaits.EndSoonBesideTheOnlyHostThatDidNotReboot` in `tools/sim/stories/forced_waits_test.cc`
- **Found by:** a tester of the fixes to probation and fencing, who wrote none of the code

## How it showed

11 of 12 hosts lost power and booted at once, on disks formatted for 300. The worst waits for a new name were 23 and 38 s.

## Cause

With many IDs, a newcomer watched one random block for 3 s at a time, and could miss the only host that votes.

## Fix

It first watches the block of the voter that has renewed last. If that turn is in vain, it reads every pulse once more, by when the dead have fallen behind. It leaves that read out on slow disks, and with a cache.

## Cost

One read of the pulses in use. A host that boots within two renewals of the deaths can still need a second turn, and so 6 s.
