# T68. An offer that failed reports success after a restart

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_an_offer_that_failed_says_so_after_a_restart` in `tests/alone/test_released_writes.py`
- **Found by:** the promise check

## How it showed

A holder's cached write failed, so its offer became a release. The daemon restarted during the drain, and `offer` returned normally.
The lease was free.

## Cause

The error was only in the old daemon's memory. Its successor answered every request that had been done with success.

## Fix

An offer that is sent again succeeds only if the client has that offer open.

## Cost

An offer that its own client has closed or taken back before the answer also returns `kUnavailable`, if the daemon restarts in between.
