# T303. After a restart, the release of an unfinished offer returns while the lease is held

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_the_release_of_an_offer_that_is_not_yet_made_waits_through_a_restart` in `tests/test_given_up_calls.py`
- **Found by:** a check of the promises on real processes

## How it showed

An offer waited for its holder's writes, and the client gave up and released the lease. The daemon restarted, and the release returned. Other hosts saw the lease held for another two minutes.

## Cause

A release that is sent again waited for a grant that was still ending, but not if the client took it for an offer.

## Fix

It waits for both.
