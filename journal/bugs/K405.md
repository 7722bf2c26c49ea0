# K405. An order that has lapsed is obeyed

- **Status:** fixed
- **Rank:** 3
- **Test:** `OrderOutcomes.AFeederThatHangsDoesNotObeyLater` in `tools/sim/stories/order_outcomes_test.cc`
- **Found by:** a tester who checked a record of clients' requests, and wrote none of the code

## How it showed

With `patient` timers, the target's feeder was stopped for 17 s. The command exited with 75, and the host expired when the feeder went on.

## Cause

The request to hasten waited in the feeder's socket, with no time limit, and nothing on the disks told of it.

## Fix

A host first hears from its feeder, and then answers the order on the disks. Only then does it ask to be hastened, and by then the command cannot say that it did not obey. See [the decision](../orders-to-reset.md).

## Cost

None.
