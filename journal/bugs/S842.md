# S842. A call for all or none answers late if a disk falls silent as it is confirmed

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_call_for_all_or_none_is_confirmed_or_refused_in_time` in `tests/test_past_seeds.py`
- **Found by:** seed 9032

## How it showed

A call for three leases, with no wait, had no answer after 15 s, though no disk had answered slowly.

## Cause

The host lacked a disk, and won all three only after 13.5 s. To confirm them it read the wills, and that waited for a disk which had just fallen silent. A confirmation always got 2 s, however little of the 15 s was left.

## Fix

A confirmation that is under way 14.5 s after the wait gives up, unless a disk is slow. One that has begun a rescue keeps its 2 s, as a refusal could take a lost lease off the list.

## Cost

Such a call is refused, though it might have been granted within 2 s more.
