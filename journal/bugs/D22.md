# D22. `tenure_cancel` aborts a thread that is being cancelled

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_tenure_cancel_is_no_point_of_thread_cancellation` in `tests/test_forks_and_threads.py`
- **Found by:** the history does not say

## How it showed

With `pthread_cancel` pending, `tenure_cancel` ended the process.

## Cause

`eventfd_write` is a point of cancellation, and was called in a `noexcept` function.

## Fix

It makes the system call directly. The other C calls disable cancellation while they run.

## Cost

None.
