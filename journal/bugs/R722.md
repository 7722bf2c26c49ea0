# R722. A seed's last checks could begin while a guest was about to move

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_the_last_checks_wait_for_a_guest_that_is_about_to_move` in `tests/test_past_seeds.py`
- **Found by:** CI's seeds

## How it showed

At `0557980`, seed 13326 made no progress: "held by host clone".

## Cause

The fault was the simulator's, and the refusal was true. A guest was still waiting for the drain before its clean offer, so the checks saw no open offer and no open call.
Its receiver was granted the lease 6 ms after all clients had been told to release theirs, and kept it.

## Fix

The checks also demand that every such guest makes its offer, before they go on.

## Cost

None.
