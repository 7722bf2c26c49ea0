# K416. A guest that arrived or started paused is booted after its host dies

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guest_that_came_paused_has_none_until_it_runs` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

A guest was migrated, restored or created paused. Its host died, and `tenure-ha` booted it.

## Cause

A pause keeps a guest off the list by offering its lease. Such a guest has made no offer, and its definition was published all the same.

## Fix

A definition waits while its guest is paused with no offer.

## Cost

A small process waits beside each such guest. Its lease is still listed if the host dies, with no definition.
