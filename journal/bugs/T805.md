# T805. With a cache, a few hosts that reboot beside a running one take up to 38 s to join

- **Status:** fixed
- **Rank:** 4
- **Test:** `ForcedWaits.EndSoonBesideItWithACacheToo` in `tools/sim/stories/forced_waits_test.cc`
- **Found by:** a tester of the fix of [S1](S1.md), who wrote none of the code

## How it showed

On disks formatted for 1,000 hosts, 11 of 12 rebooted. The last joined after 38.6 s.

## Cause

[T701](T701.md)'s second read of the pulses was left out with a cache, however few hosts ran. A newcomer tried the dead hosts by turns.

## Fix

It is left out only if the disks show over 256 hosts. [R222](R222.md) covers those.

## Cost

One more read for each such newcomer.
