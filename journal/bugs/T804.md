# T804. `tenure fence` is not heard if the quickest array holds the writes of the operator's host

- **Status:** fixed
- **Rank:** 4
- **Test:** `ResetOrders.AreHeardIfThatArrayIsOnlyALittleQuickerOrHoldsTheirWrites` in `tools/sim/stories/reset_orders_test.cc`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

Four orders of four exited with 75.

## Cause

The fix of [T740](T740.md) went by the disks that answer a peer, and that one answered its reads.

## Fix

It also goes by those that take no writes of the peer's.

## Cost

None.
