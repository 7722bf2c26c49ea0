# T97. A stray record hides that a blind claimant took an offer

- **Status:** open
- **Rank:** 2
- **Test:** `OutrankedClaimants.KeepTheOffersThatTheyTook` in `tools/sim/open_bugs/outranked_claimants_test.cc`
- **Found by:** a tester of H15's fix
- **Known issue:** If one array is restored while a second is down, a host joins then, and the second returns, a giver can take back an offer that the host took. Restore an array only while the others answer.

## How it showed

In [H15](H15.md)'s story, A has a later epoch of Y's ID. Y takes G's offer and dies, and A returns before G looks at its offer. G presents its old generation, and is granted.

## Cause

The roster keeps the stray record, so nobody read Y's filter or area for the offers that it took.
