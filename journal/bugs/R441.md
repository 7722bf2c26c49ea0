# R441. A cordon is lost if each disk is replaced while its host is down

- **Status:** fixed
- **Rank:** 3
- **Test:** `Cordons.OfAHostThatIsDownOutlastTheReplacementOfEachDisk` in `tools/sim/stories/cordons_test.cc`
- **Found by:** a reader of the repair

## How it showed

In its story, a repaired disk had no cordon.

## Cause

A repair wrote empty buckets. Each host mends its own, but the others only by chance, which is rare if few of the IDs are in use.

## Fix

The repair copies them before it returns.

## Cost

None.
