# D44. A share stays held for a client that has given up everything

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_end_of_a_share_leaves_the_one_that_is_on_its_way` in `tests/test_crossed_shares.py`; `AsyncClientTest.SaysWhichShareItEnds` in `src/client/async_client_test.cc`
- **Found by:** tests of the clients

## How it showed

Two of a client's requests for one share waited behind a writer. The library held the first grant back to confirm it, and delivered the
second. The client released that share and abandoned the first request. It held nothing, and still kept writers out.

## Cause

A release named no grant, so the daemon ended the oldest, which was the first request's. The abandon then found nothing of that request.

## Fix

A release or an offer of a share now says which request it came from. The oldest grant still ends, and the named one takes its place.

## Cost

`Release` and `Offer` have one more field at their end, which older daemons ignore. A program that is linked with an older library does
not send it, and so keeps the bug.
