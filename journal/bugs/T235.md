# T235. `tenure lost --forget` is refused on a cordoned host

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_cordoned_host_can_forget` in `tests/test_lost.py`
- **Found by:** a tester of lost leases and `tenure-ha`
- **Known issue:** `tenure lost --forget` fails on a cordoned host. Run it on another.

## How it showed

It exited 69, and said that the host takes no new lease.

## Cause

To forget a lease, a host wins it and releases it.
