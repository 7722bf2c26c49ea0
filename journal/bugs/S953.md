# S953. An outage that hosts ride out starts a parked guest

- **Status:** fixed
- **Rank:** 3
- **Test:** `Parking.HostsThatRideOutAnOutageStillHoldItBack` in `tools/sim/stories/parking_test.cc`
- **Found by:** a tester, who wrote none of the code

## How it showed

A host parked its guest and was switched off. Of the two that were left, one had rebooted since. The other lost its paths for 28 s and was not reset, but the guest was listed as lost meanwhile, and started.

## Cause

The two thirds that must have joined since the mark were counted among the hosts that had renewed within half a fence time.

## Fix

A host counts until its verdict. After a power cut the verdicts come a moment apart, so the first three hosts in a parked guest's line check it again every 25 s.
