# T760. `Proxy` frees a lease while a child that already had a mark writes on

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_it_does_for_one_that_was_marked_before_it`, `test_a_guest_with_too_many_of_those_is_refused` in `tests/test_proxies.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A manager took a lease for a launcher whose worker had connected, or had a lease of its own. The launcher exited, and another host wrote beside the worker.

## Cause

The mark that [T620](T620.md) gives is a random range, which the worker's older mark was not inside. The worker must keep that one, as its own leases go by it.

## Fix

Before a process gets a new lease, the daemon looks at its descendants, and follows each other mark that they bear. Its notes keep those. With more than 15, the hold is refused.

## Cost

A walk of that process's tree for each hold. Whatever else bears such a mark keeps the lease too.
