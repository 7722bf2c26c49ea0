# T234. Power cuts make `tenure-ha` give up on every guest

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_no_guest_is_blamed_for_a_power_cut` in `tests/test_ha.py`
- **Found by:** tests of lost leases and `tenure-ha`

## How it showed

The whole fleet lost power three times, less than 10 minutes apart. No guest was started after the third.

## Cause

A death counts against a guest even if every other host died at the same moment.

## Fix

A host that boots into an outage takes the deaths that most of its guests share for power cuts, and allows that many more for 20 minutes.
In a cluster of up to 12, it must also have seen the verdicts come together, since old estates can linger there.
It allows ten at most, since a guest that kills each host of a small cluster as it boots looks the same.
