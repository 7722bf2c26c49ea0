# T789. A status shows old cordons

- **Status:** fixed
- **Rank:** 3
- **Test:** `Cordons.ShowInAStatusThoughTheyAreReadLast` in `tools/sim/stories/cordons_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

After `tenure cordon` had returned, a third host's status lacked the mark in 2 or 3 rounds of 12, on quick disks.

## Cause

The status began a read of the cordons, and did not wait for it.

## Fix

It reads them after the leases, and waits, as it already did on slow disks.

## Cost

One more round trip for a status.
