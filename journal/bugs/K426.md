# K426. A user cannot wait for its own share's offer

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_user_may_wait_for_its_own_share_to_be_offered` in `tests/test_user_limits.py`
- **Found by:** a tester of ballots, who wrote none of the code

## How it showed

A user presented its own share's generation on that host, 3 s before the offer, and was told that it was another user's.

## Cause

No offer yet was taken for another user's offer.

## Fix

A user that has had a reader of that share waits, as in [K425](K425.md). Any other is still refused at once.

## Cost

None.
