# R122. A value that is sent again can be published with a later term

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_value_for_an_earlier_term_is_not_published_with_a_later_one` in `tests/test_resent_values.py`
- **Found by:** a tester of the clients, by reading code that others wrote

## How it showed

A client sent a restarted daemon a `Publish` from before the acquire of the term that it held. Observers then read the old value with the new term. With the library, the first daemon must have died with both answers unsent.

## Cause

The library checks the term, and the request names only the lease.

## Fix

The daemon refuses a resent `Publish` that is older than the request for the grant.

## Cost

None.
