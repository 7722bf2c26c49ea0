# T720. A waiter writes another host's drive, if that has got the number of the one that it asked for

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_waiter_gets_the_volume_that_has_its_devices_number_by_then` in `tests/test_bundles.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

While a host waited for a drive, its loop device was given another. It was granted the first, and overwrote the second under its holder.

## Cause

[T626](T626.md) compares only where the path leads. The daemon found that device's identity once, before the wait.

## Fix

A call that has taken over 0.1 s finds its images again before the grant, and starts anew if they need other leases.

## Cost

A restart during that second look, of about a millisecond, costs a presenter its offer.
