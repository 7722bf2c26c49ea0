# T631. A guest that was paused in place is booted by `tenure-ha`

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_pause_that_made_no_offer_withdraws_it_until_the_guest_runs` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of the clients and connectors, who wrote none of the code

## How it showed

It was paused while `tenured` was away, or got a `<shareable/>` disk while paused. Its host then died.

## Cause

Only an offer kept a paused guest off the list. The first made none, and the second took its offer back.

## Fix

The second is [K416](K416.md)'s case. For the first, the process that [stands in for libvirtd](K104.md) withdraws the definition of any guest that is paused with no offer, until it runs.

## Cost

One local request every 10 s for each paused guest.
