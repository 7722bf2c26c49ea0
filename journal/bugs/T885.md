# T885. At its limit of places, a user cannot take its own offer back

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_user_at_its_limit_can_take_its_offer_back` in `tests/test_user_limits.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

Other users took the remaining places, and a take-back was refused.

## Cause

It was charged as a new lease.

## Fix

It uses its offer's places. A client can have only as many such requests open as it has offers.

## Cost

None.
