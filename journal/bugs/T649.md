# T649. A disk that was away or restored never gets a departed host's events

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_disk_that_was_away_gets_the_log_of_a_host_that_left_meanwhile` in `tests/test_events.py`
- **Found by:** a second tester of the operator's tools, who wrote none of the code

## How it showed

A host joined and left while one array was away. The other two were later restored, one at a time, and its events were gone.

## Cause

Only a repair copied the logs that have no holder.

## Fix

A fence time after a disk is back, the live host with the lowest ID copies those that it lacks.

## Cost

That host reads one sector for each ID.
