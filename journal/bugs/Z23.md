# Z23. A rescued guest that dies before it hears of its grant stays down

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guest_that_dies_before_it_hears_of_its_grant_is_tried_elsewhere` in `tests/test_ha.py`
- **Found by:** reading the code

## How it showed

By reading: the guest ran nowhere, and was no longer listed.

## Cause

A rescue shows as taken once its grant passes to a request, before the daemon has dropped stale pages and answered. If the start command ended in that gap, `tenure-ha` settled the rescue. A process that then died unanswered passed for a guest that was stopped.

## Fix

`settle` waits until the taker is answered, and fails if its grant ends first. A daemon that is restarted in that gap does not wait.
