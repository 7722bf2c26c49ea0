# T741. With five disks, two faulty arrays stop every new lease, though the other three had no fault

- **Status:** fixed
- **Rank:** 4
- **Test:** `MissingArrays.MakeNoHostBlindThatHasThreeOfFive` in `tools/sim/stories/missing_arrays_test.cc`
- **Found by:** a tester, who wrote none of the code

## How it showed

One array died, and a second restarted and then held writes. From 38 s later, every host refused every new name for as long as that lasted.

## Cause

Each host trusted the restarted disk blind as soon as it could. That made the whole host blind, so each grant waited for a drain check of every image disk.

## Fix

While a disk is away, a host that fully trusts a majority takes no blind voucher, and trusts another disk blind only once the drain checks for that have passed. It does so at once if it needs that disk.

## Cost

Beside an array that hangs, such a disk shows as `unverified` for up to 70 s.
