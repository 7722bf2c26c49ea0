# D35. A process that drops root cannot take back its own offer

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_process_that_drops_root_takes_back_the_offer_that_it_made_before` in `tests/test_dropped_root.py`
- **Found by:** reading the code

## How it showed

A process offered a lease as root, changed its user, and presented the generation on the same connection. That was refused.

## Cause

Only privileged users may take root's offer, and the connection had lost that right.

## Fix

A connection may always present an offer that it has open.

## Cost

None.
