# D13. A status that repeats a shared name stalls the loop

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_status_may_not_repeat_a_name_and_the_clients_merge_repeats` in `tests/test_floods.py`
- **Found by:** the history does not say

## How it showed

With 99 hosts sharing a lease, 32 status requests that each named it 4,096 times took 1.4 GiB and held up the loop for
5.6 s.

## Cause

Each repeat copied every reader, before any limit applied.

## Fix

The daemon refuses a name that is listed twice. The libraries and `tenure status` ask once for each name and repeat the
answer, so their callers see no change.

## Cost

A program with 0.2.0's library that repeats a name in `who_holds` gets `kRefused`, until it has the new library.
