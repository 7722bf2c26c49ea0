# K756. A repaired or restored disk never gets the addresses back

- **Status:** fixed
- **Rank:** 3
- **Test:** `Addresses.ComeBackToADiskThatHasLostThem` in `tools/sim/stories/replacement_plans_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

One disk became three, and disk 0 was repaired. A host with the old list then waited for ever, with no address for the others.

## Cause

The addresses were written only as a disk moved, and nothing mended them.

## Fix

The three lowest IDs compare the copies at each new connection, and once a minute, and write the sectors that are behind. That costs them eight sectors a minute from each disk, in a cluster that has ever had a disk repaired, replaced or added.
