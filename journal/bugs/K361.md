# K361. A fenced host's guest with a long `--notice` is not listed as lost

- **Status:** fixed
- **Rank:** 2
- **Test:** `OrderOutcomes.AGuestThatStopsAsItsHostObeysIsListed` in `tools/sim/stories/order_outcomes_test.cc`
- **Found by:** a tester of fencing, who wrote none of the code

## How it showed

With `quick` timers, a job with a definition and `--notice 4` was stopped by the fence, released its lease, and was never started again. It showed in 6 runs of 9.

## Cause

A host that had obeyed went on writing its will until its expiry.

## Fix

From the moment that it obeys, a host writes no will. A release waits for the will, so the lease stays too. See [the decision](../orders-to-reset.md).

## Cost

A guest that ends by itself in those last seconds is listed, as it would be after a power cut.
