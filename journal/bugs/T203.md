# T203. Beside one slow array, `tenure fence` says that a host did not obey, though it is reset

- **Status:** fixed
- **Rank:** 3
- **Test:** `ResetOrders.AreObeyedBesideASlowArray` in `tools/sim/stories/reset_orders_test.cc`
- **Found by:** seeds that fence hosts

## How it showed

With one array at 0.7 to 2.5 s, 11 of 15 orders got that answer. In a seed, such a host also told its clients of the expiry too late.

## Cause

Before a pulse that must go at once, a host waited up to 1.5 s for every disk to have the last. That is meant for a host on snapshots, and outlasts a span that has been cut short.

## Fix

A host that obeys an order does not wait.
