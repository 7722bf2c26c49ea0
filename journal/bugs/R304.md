# R304. A host that obeys an order during a stuck renewal does not stop its holders

- **Status:** fixed
- **Rank:** 3
- **Test:** `OrderOutcomes.AHostThatObeysDuringAStuckRenewalExpiresOnTime` in `tools/sim/stories/order_outcomes_test.cc`
- **Found by:** the seeds

## How it showed

In seed 8150, a fenced host had expired and had not said so. Its watchdog still reset it in time.

## Cause

The wait for a renewal's majority kept the expiry that it began with.

## Fix

That wait follows the expiry.

## Cost

None.
