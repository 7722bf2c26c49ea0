# K16. The manual gives results of old commits as if they still held

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_manual_gives_no_result_of_an_old_commit` in `tests/test_docs.py`
- **Found by:** the history does not say

## How it showed

docs/reference/performance.md showed `churn-paused` as met, at 3.8 ms, from 0.2.0. At `8d02686` it takes 1,652 ms. The known issues said that [P5](P5.md) stops grants for 46 s, but
with the default image disks it stops them for as long as the array is down.

## Cause

Results stayed in the manual with a note of their commit, and nobody measured them again when a fix changed the protocol.

## Fix

They are in [`journal/results`](../results). The manual keeps each target, method, reason and limit, and says which targets are known to be missed.

## Cost

The manual has few figures.
