# N13. Status loses sight of an offer while its own host presents a generation

- **Status:** fixed
- **Rank:** 3
- **Test:** `CoveredOffer.ShowsInStatusUntilTheBallotIsWon`, `CoveredOffer.IsStillTheGiversOnceThePresenterHasGone`, `CoveredOffer.IsStillTheGiversAfterItsDaemonDiesInTheBallot` in `tools/sim/stories/covered_offers_test.cc`
- **Found by:** CI

## How it showed

The black-box check's line `status-leases` broke once. A lease that was on offer showed as only claimed, for one round trip.
By reading, the offer then came back with the presenter's process ID in place of the giver's.

## Cause

A presenter on the giver's host runs a ballot, whose claim takes the offer's place in that host's area. [T60](T60.md) had mended only watches.

## Fix

Until its ballot is won, such a claim says that it covers an offer, and keeps the offer's generation and process ID. Status then shows the offer.
That hides no grant: a presenter always writes its claim again, with a generation of its own, and waits for a majority before it is granted.

A first fix refused only presenters of an older generation, and is gone. The seeds now fail if a status misses an offer that nobody has presented.

## Cost

A claim uses two bits that release 0.2.0 ignores. A status from that release still shows such a lease as claimed, and so does any status while the giver runs it.
