# T61. An offer of a share that crosses a presenter's grant can never be closed

- **Status:** fixed
- **Rank:** 3
- **Test:** `AsyncClientTest.ClosesAnOfferOfAShareThatAGrantOnItsWayEnds` in `src/client/async_client_test.cc`
- **Found by:** tests of the clients and connectors

## How it showed

One thread offered a share while another presented a share of the same lease. In 9 of 100 rounds, writers were still kept out after
every release had returned.

## Cause

A presenter's grant ends its client's offer. The daemon applied that rule when it decided, and the library when the reply came. So
the library forgot an offer that was sent in between, and the daemon kept it.

## Fix

When the library forgets the offer of a share, it also tells the daemon to close it. Every release of the daemon ignores that for
an offer that has ended.

The test fails with the fix undone, which is the mutation `forgotten-offer-is-closed`.

## Cost

One more request for each such grant.
