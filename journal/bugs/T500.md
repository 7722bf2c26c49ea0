# T500. With an array down, a large fleet takes a minute to join after a power loss

- **Status:** fixed
- **Rank:** 3
- **Test:** `BootingCrowd.WaitsOutOnlyOneProbationIfADiskStaysDown` in `tools/sim/stories/boots_test.cc`
- **Found by:** a review of the wait for a late disk

## How it showed

Hosts waited 21 s for the missing disk before their first audit, and only that audit started the clock on the dead hosts' IDs. The last of 12 joined after 60 s, where it had taken 42 s. No release had this.

## Cause

Only the first audit started those clocks.

## Fix

A joiner that has waited a second for a disk reads the pulses of the IDs that it watches, which is at most 32 KiB. The last host now joins after 41 s.
