# T200. A scope that another thread ends does not wait for what its own thread started

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_does_one_whose_scope_is_left_by_another_thread` in `tests/test_scopes.py`
- **Found by:** tests of [J3](J3.md)'s fix

## How it showed

One thread launched every guest, each in a scope that it kept open. The main thread closed one of those, and the lease was freed while its guest ran.

## Cause

The launcher was still in its other scopes, so its children were taken to serve those.

## Fix

The thread that entered a scope is never left out at its end.
