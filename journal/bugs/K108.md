# K108. Guests restart late after the whole fleet loses power

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_fleet_that_loses_power_runs_its_guests_in_time_three_times` in `tests/slow/test_mass_restarts.py`
- **Found by:** a reader who compared the journal and the manual with the ledger
- **Known issue:** After 800 hosts lose power, the last of their guests may start later than the 90 s that are promised. With all of them on one machine it took 96 s, of which the hosts wait 59 s before any grant.

## How it showed

[The manual](../../docs/reference/ha.md#speed-and-tests) promises 90 s. On a busy machine, with a cold start of 38 s, runs took 89 s and 129 s.
One run on a machine of its own took 95.75 s, and 33.25 s from the first start, where 50 s are allowed.

## Cause

[T800](T800.md)'s fix added 21 s to the cold start, and the 90 s were set before that. And in the lab, 800 hosts share one machine's processors: see [mass restarts](../mass-restarts.md).

## Fix

None so far. The 6 s must come out of the last 33, of which starts take 10. Or the promise can count from the first grant alone. The test's three runs need a machine of their own, and have not been made.

## Cost

None yet.
