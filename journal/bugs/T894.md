# T894. A guest that is suspended while its image disk is away is restarted elsewhere

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_one_that_is_suspended_has_no_definition_though_it_cannot_drain` in `tests/test_libvirt_pauses.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Its host died 25 s after `virsh suspend`, and `tenure-ha` booted it.

## Cause

Only its offer takes a paused guest off the list, and that opens after a drain.

## Fix

The hook's watcher withdraws the definition of a suspended guest whose offer has not opened. A pause for an I/O error is left alone, since another host may reach the array.

## Cost

Such a pause took 12 s to count, until [R446](R446.md) was fixed.
