# D4. A plain `release` or `offer` leaves dirty pages behind

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_block_that_ends_normally_leaves_no_write_behind` in `tests/alone/test_page_cache.py`; `test_a_plain_release_keeps_its_lease_until_its_write_has_ended` in `tests/alone/test_released_writes.py`
- **Found by:** the review of release 0.2.0

## How it showed

A Python `with` block wrote to a device and ended. Its page was written back over the next holder's write.

## Cause

Only an aborted release waited for the kernel.

## Fix

A release or an offer says what the program can have written, and the daemon [writes that back](../whose-writes.md). The
reproducer already passed with that change, and is now a test. Writes that Linux does not count are D30.

## Cost

A release after a write takes 2.5 ms in place of 0.55 ms. Programs must be linked with the new library.
