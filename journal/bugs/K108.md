# K108. Guests restart late after the whole fleet loses power

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_fleet_that_loses_power_runs_its_guests_in_time_three_times` in `tests/slow/test_mass_restarts.py`
- **Found by:** a reader who compared the journal and the manual with the ledger
- **Known issue:** After 800 hosts lose power, the last of their guests may start later than the 90 s that are promised. With all of them on one machine it took up to 129 s.

## How it showed

[The manual](../../docs/reference/ha.md#speed-and-tests) promises 90 s, and has runs of 89 s and 129 s. Its other miss, after 40 deaths, has since been measured at 5.1 s of 6.

## Cause

In the lab, 800 hosts share one machine's processors: see [mass restarts](../mass-restarts.md).

## Fix

Not tried. It needs a machine of its own, so the test has not been run either.

## Cost

None yet.
