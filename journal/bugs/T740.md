# T740. `tenure fence` never reaches a healthy host if the operator's host lacks the quickest array

- **Status:** fixed
- **Rank:** 4
- **Test:** `ResetOrders.AreHeardThoughTheirGiverLacksTheQuickestArray` in `tools/sim/stories/reset_orders_test.cc`
- **Found by:** a tester of the core, who wrote none of the code

## How it showed

The command exited with 75, six times of six.

## Cause

Hosts listened for orders on the quickest disk alone, and the order was on the other two.

## Fix

A host that knows a peer to lack its quickest disks listens on a majority, and copies an order to the disks that lack it.
Having every host listen on a majority made the failover of `one-away` a second late, in two runs of two.

## Cost

Those hosts make one more small read every 3 s. [R323](R323.md) is what remains.
