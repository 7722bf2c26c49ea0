# T97. A stray record hides that a blind claimant took an offer

- **Status:** fixed
- **Rank:** 2
- **Test:** `OutrankedClaimants.KeepTheOffersThatTheyTook` in `tools/sim/stories/outranked_claimants_test.cc`
- **Found by:** tests of H15's fix

## How it showed

In [H15](H15.md)'s story, A has a later epoch of Y's ID. Y takes G's offer and dies, and A returns before G looks at its offer. G presents its old generation, and is granted.

## Cause

The roster keeps the stray record, so nobody read Y's filter or area for the offers that it took.

## Fix

Givers and presenters read the kept claimant's own copies of its area ([T94](T94.md)). If its filter matches and the area does not show the taking, the offer is not granted. The ID's next holder waits until no offer is open.

## Cost

A read of one area, for a lease that matches such a filter.
