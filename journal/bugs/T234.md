# T234. Power cuts make `tenure-ha` give up on every guest

- **Status:** open
- **Rank:** 4
- **Test:** `test_no_guest_is_blamed_for_a_power_cut` in `tests/test_ha.py`
- **Found by:** a tester of lost leases and `tenure-ha`
- **Known issue:** After three power cuts in quick succession `tenure-ha` starts no guest. Raise `give_up_after` and restart the service.

## How it showed

The whole fleet lost power three times, less than 10 minutes apart. No guest was started after the third.

## Cause

A death counts against a guest even if every other host died at the same moment.
