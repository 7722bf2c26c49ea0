# D16. A cancelled acquire keeps its lease if the client then closes

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_cancelled_acquire_leaves_nothing_held_though_its_client_closes_at_once` in `tests/test_given_up_calls.py`
- **Found by:** the history does not say

## How it showed

Of 3,200 acquires that were cancelled at random moments, each on a client that then closed, up to 73 stayed held until
the process ended.

## Cause

The daemon dropped the unread requests of a client that had hung up and held nothing, its `Abandon` among them. The
grant could come before the acquire was cancelled.

## Fix

It reads on while an acquire is open. The fix for D17 also keeps the connection until the daemon has dealt with the
`Abandon`.

## Cost

Closing a client waits up to 1 s for the daemon to deal with the `Abandon`. Without that wait, the reproducer left
thousands of open connections behind, and on an overloaded machine the daemon took over 30 s to free their leases.
