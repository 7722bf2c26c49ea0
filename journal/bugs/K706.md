# K706. A presenter ignores a hidden host that has taken its offer

- **Status:** fixed
- **Rank:** 2
- **Test:** `HiddenHolders.MayHaveTakenAnOffer` in `tools/sim/stories/hidden_holders_test.cc`
- **Found by:** a tester of 0.5.0, on real daemons

## How it showed

R offers a lease. H lacks C, takes the offer, and writes. A stalls with that write in its queue, H dies, and B goes back 0.02 s in silence. R takes its offer back at H's verdict, and H's write lands after R's.

## Cause

A presenter did not ask for the hosts that had fallen silent in a gap, and an offer's disks counted as drained.

## Fix

While a presenter lacks a disk, it is refused any offer that is older than the verdict on a host [in doubt](../hidden-holders.md). No drain ends that, as the image may have changed under the giver. [A402](A402.md) and [A412](A412.md) complete it.

## Cost

If an array is down, and a host dies unwatched during a migration, neither side gets the offer until the array is back. The giver can close it, and start the guest afresh.
