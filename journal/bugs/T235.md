# T235. `tenure lost --forget` is refused on a cordoned host

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_cordoned_host_can_forget` in `tests/test_lost.py`
- **Found by:** tests of lost leases and `tenure-ha`

## How it showed

It exited 69, and said that the host takes no new lease.

## Cause

To forget a lease, a host wins it and releases it.

## Fix

A cordon lets that request by.
