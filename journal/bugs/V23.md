# V23. A start is refused after 6 s for a reader that has ended

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_writer_waits_for_a_reader_whose_host_is_still_writing` in `tests/alone/test_ended_readers.py`
- **Found by:** a test that failed now and then

## How it showed

`test_a_writer_waits_for_a_reader_that_has_ended_on_a_slow_array` failed now and then. Its status showed the lease as shared, and waiting for the page cache of a loop device that another test had stalled. The new test failed without the fix.

## Cause

A share stays a share while its ended reader's writes are awaited, so the library took it for a reader that runs.

## Fix

The start waits for up to 30 s whenever the status says that the lease waits for something. Only the reader's own host shows that.

## Cost

None.
