# R323. `tenure fence` can go unheard just after the operator's host has lost an array

- **Status:** open
- **Rank:** 4
- **Test:** `UnheardOrders.AreObeyedJustAfterTheirGiverLosesTheQuickestArray` in `tools/sim/open_bugs/unheard_orders_test.cc`
- **Found by:** the fix of [T803](T803.md)
- **Known issue:** `tenure fence` can exit with 75 for a healthy host if the operator's host lacks an array, above all just after losing it. Run it again, or on another host.

## How it showed

With 80 simulated hosts, an order that was given as the path failed lapsed.

## Cause

Hosts listen on one disk, until they know that a peer lacks the quickest. Among equal disks they may also pick that one each time.

## Fix

None yet. Every host could always listen on a majority. That made the failover of `one-away` a second late, and failed two of the stories that were run, which were not traced.

## Cost

None.
