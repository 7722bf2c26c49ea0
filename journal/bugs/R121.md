# R121. A path on a hung file server blocks every thread of its client

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_lookup_holds_up_no_other_thread` in `tests/test_slow_paths.py`
- **Found by:** a tester of the clients, by reading code that others wrote

## How it showed

While one thread's lookup of an image hung, no other thread's call returned. That goes for a release and for `await_loss` too.

## Cause

Paths were looked up with the connection locked: for an acquire, a status or a watch, and again by whichever thread read the grant.

## Fix

The lock is given up for each lookup. A grant's second one falls to the thread that asked.

## Cost

None. An `AsyncClient` has only one thread, which still blocks, as the manual says.
