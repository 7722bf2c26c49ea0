# A606. A `Proxy` call that has timed out takes effect later

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_change_whose_sender_gave_up_before_its_turn_has_no_effect` in `tests/test_proxies.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

While one `hold` waited for 40 s, an `offer_all` and another `hold` for that process timed out. Both took effect ten seconds later, and another host won the offer.

## Cause

Changes for a process take turns. The daemon looked whether the sender had gone when a request came, and not when its turn did.

## Fix

It looks at its turn too. The time in line counts as part of a request's wait, so the daemon gives up before the sender does.
