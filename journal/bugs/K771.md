# K771. `tenure park` stops a guest that cannot be started again

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_it_keeps_its_room_on_a_host_that_is_over_its_limit`, `test_one_that_no_service_would_start_is_left_running` in `tests/test_parking.py`
- **Found by:** a tester of 0.5.0

## How it showed

A host's guests added up to 95% of its memory, and `tenure-ha`'s limit was 90%. A guest was parked with no warning, and each unpark failed.

## Cause

The limit was put on a guest that had never left the host's books. And `park` asked only whether there was a definition.

## Fix

A guest that is parked here keeps its room. `park` leaves a guest running unless the packing's own test finds a host for it: see [A307](A307.md).

## Cost

`park` lists the fleet's guests once, which takes 0.5 s at 800 hosts. It waits 6 s for a `tenure-ha` that may have just started.
