# T60. `tenure run --offer` drops its offer when a taker on the same host only begins

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_an_offer_stands_while_its_own_host_takes_it` in `tests/test_watches.py`; `Watches.AnOfferStandsWhileItsOwnHostPresentsAWrongGeneration` in `tools/sim/stories/watches_test.cc`
- **Found by:** tests of the clients and connectors

## How it showed

With no fault, the giver exited with 0, the taker was told that the lease had moved on, and a waiting third host ran first. It lost 73 of 100 handovers on 5 ms disks. Release 0.2.0 lost 10.

## Cause

A claim on the giver's host takes the offer's place in its area, though the offer is there again if the claim fails. A watch saw no holder then, and the giver took that as the sign to release.

## Fix

A watch keeps a host's last holding while that host's claim is undecided, or while it is taking that very offer.

## Cost

If a host releases a lease and claims it again at once, a watch tells of the old term until the claim is decided.
