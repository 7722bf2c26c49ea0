# D10. A restart forgets that a write from the cache has failed

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_restart_does_not_forget_that_a_write_from_the_cache_has_failed` in `tests/alone/test_late_writes.py`
- **Found by:** the review of release 0.2.0

## How it showed

A write failed in the cache, the daemon was restarted, and the command's offer was made with no drain. The test was seen to fail
without the fix.

## Cause

The daemon read the kernel's log only from its own start.

## Fix

The first time that it judges a holder from before its start, it reads the whole log. The log's clock drifts from every other, so
the daemon adds a record and dates the rest from that. Records that were overwritten count as failures. A note in the notebook
would have missed a failure while no daemon ran.

## Cost

At most one line in the kernel's log for each restart.
