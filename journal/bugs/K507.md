# K507. A release of many shares of one lease stalls the daemon until its host is reset

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_release_of_many_shares_of_one_lease_is_no_more_work_than_of_many_leases` in `tests/test_user_limits.py`
- **Found by:** a tester of limits under load, who wrote none of the code

## How it showed

A client had 32,768 shares of one lease. One release of 4,096 blocked the daemon for 8 s, and eight at once for up to 50 s.

## Cause

For each name in the call, the session went through all of that name's grants several times.

## Fix

It goes through them once for each call, and finds a grant by its number.

## Cost

None.
