# K403. `fence` says that a host has been reset, though it runs on

- **Status:** fixed
- **Rank:** 3
- **Test:** `OrderOutcomes.AHostThatObeysCannotLeave`, `OrderOutcomes.AHostThatLeavesFirstIsNotCalledReset` in `tools/sim/stories/order_outcomes_test.cc`; `Feeder.CannotBeDisarmedOnceItIsHastened` in `src/watchdog/feeder/feeder_test.cc`
- **Found by:** a tester of fencing, who wrote none of the code

## How it showed

A host with no leases got SIGTERM just after it obeyed, or just before it heard. It left and stopped its watchdog, and the command exited with 0.

## Cause

Any verdict was taken for a reset, and a host that had obeyed could still disarm.

## Fix

A host cannot leave while a majority may show that it took an order, and a hastened feeder does not disarm. Success needs a verdict on such a host. See [the decision](../orders-to-reset.md).

## Cost

A fence of a host that has already died exits with 69 at its verdict, and not 0. The disks cannot tell it from one that left while it was cut off.
