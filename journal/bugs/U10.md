# U10. Two alerts stay silent

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_host_that_has_no_room_for_long_names_is_at_its_limit`, `test_the_alerts_pass_their_unit_tests` in `tests/test_monitoring.py`; `Ledger.KnowsHowManyEntriesLikeItsOwnWillFit` in `src/protocol/core/ledger_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A host with long names refused leases at a quarter of `lease_entries_limit`, so `TenureLeaseRoomLow` never fired. And
`TenureHostWasReset` missed a second reset of one host.

## Cause

The limit was a constant. The other gauge stays at 1 for a whole boot, and the alert looked only for its rise.

## Fix

The limit is how many entries would fit if the rest were as long as the longest. That test failed without the fix. The daemon also
exports the time since the boot, and the alert fires in the first hour of any boot that follows a reset.

## Cost

The alert on resets needs the new rules file.
