# T863. Of many hosts that are fenced at once, the last few get no order

- **Status:** fixed
- **Rank:** 4
- **Test:** `ManyOrders.AreAllGivenAndObeyed` in `tools/sim/stories/order_outcomes_test.cc`
- **Found by:** a tester of the timers and fencing, who wrote none of the code

## How it showed

Of ten `tenure fence` at once, 3 or 4 exited with 69.

## Cause

The marks have room for one order, which kept it until the verdict. A command waited only 30 s for its turn, though the queue was moving.

## Fix

An order gives up its place as soon as its host's record shows that it was taken. A command waits for as long as the queue moves.

## Cost

None. Orders are still given one at a time, and each takes up to 3 s to be heard. Ten took 6 to 16 s on real processes: see [R803](R803.md).
