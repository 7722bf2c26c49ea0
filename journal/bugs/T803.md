# T803. `tenure fence` is not heard if the array that the operator's host lacks is only a little quicker

- **Status:** fixed
- **Rank:** 4
- **Test:** `ResetOrders.AreHeardIfThatArrayIsOnlyALittleQuickerOrHoldsTheirWrites` in `tools/sim/stories/reset_orders_test.cc`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

On arrays of 20, 20 and 12 ms, seven orders of seven exited with 75.

## Cause

The fix of [T740](T740.md) acted only if that array was twice as quick.

## Fix

It acts from an eighth and 0.2 ms, or from 1 ms. [R323](R323.md) is what remains.

## Cost

More hosts make T740's read.
