# R323. `tenure fence` can go unheard just after the operator's host has lost an array

- **Status:** fixed
- **Rank:** 4
- **Test:** `UnheardOrders.AreObeyedJustAfterTheirGiverLosesTheQuickestArray` in `tools/sim/stories/unheard_orders_test.cc`
- **Found by:** the fix of [T803](T803.md)

## How it showed

With 80 simulated hosts, an order that was given as the path failed lapsed.

## Cause

Hosts listen on one disk, until they know that a peer lacks the quickest. Among equal disks they may also pick that one each time.

## Fix

If a running host ignores an order that did not reach one of its disks, the order is given once more. By then the giver's watchers know what it lacks, and pass the order on. They now do so among equal disks too.

Having every host always listen on a majority made the failover of `one-away` a second late.

## Cost

Such a command takes 14 s longer: see [R803](R803.md).
