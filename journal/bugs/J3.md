# J3. A scope does not wait for a child that a helper thread started

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_does_one_that_a_helper_thread_started`, `test_so_does_an_orphan_that_the_main_thread_has_adopted` in `tests/test_scopes.py`
- **Found by:** tests of K1's fix

## How it showed

A program with a second lease started its writer with `asyncio.to_thread`, or in a pool of threads. The end of the block freed the lease while the writer ran.
An idle second connection was enough, and so was a program that adopts orphans.

## Cause

Every other thread was taken to work under another lease.

## Fix

The library knows which threads are in a scope, and only their children are left out. The main thread's never are, as Linux hands it orphans and the children of threads that end.

## Cost

A scope also waits for a guest that is started meanwhile by the main thread, or by one that holds its lease with no scope. After a restart, the daemon no longer knows the threads, so a scope that still waits also waits for theirs.

A thread that starts one scope's writer, and is in a scope of its own when that one ends, still hides it. So do not run scopes and their helpers in one pool.
