# K511. After many holders have ended together, the idle daemon keeps up to 187 MiB

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_holders_that_end_together_leave_no_heaps_behind` in `tests/test_user_limits.py`
- **Found by:** a tester of limits under load, who wrote none of the code

## How it showed

Groups of up to 75 holders got SIGTERM. The daemon's locked memory grew with each, and stayed so.

## Cause

Each holder's thread got a heap of its own from glibc, and listed every task there. Only the main heap is given back while it is locked.

## Fix

All threads use the main heap. Since [K510](K510.md), one of them makes the list.

## Cost

None.
