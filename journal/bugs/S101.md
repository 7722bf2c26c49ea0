# S101. A release that an opener outlives hangs if the daemon restarts

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_release_that_is_outlived_is_answered_after_a_crash` in `tests/test_image_waiters.py`
- **Found by:** a tester of [the count](../open-count.md), before its release

## How it showed

A program released an image that it had open, and the daemon was killed before it answered. The call timed out after 30 s.

## Cause

A call that is sent again waited for the end of its grant. Only the first daemon's call was answered as soon as an opener or a child was found.

## Fix

Such a find answers every call that waits for the grant, and each that comes later.

## Cost

None.
