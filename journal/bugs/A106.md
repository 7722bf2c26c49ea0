# A106. Clients that may use their image are refused, with a false reason

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_but_not_one_that_has_it_in_another_way`, `test_nor_one_whose_first_thread_has_ended` in `tests/test_claimed_images.py`
- **Found by:** a tester of the fixes of images

## How it showed

A backup with `CAP_DAC_READ_SEARCH`, a user that named its device as `/dev/fd/3`, and a program whose first thread had ended were all refused.

## Cause

The checks of [K723](K723.md) and [K730](K730.md) knew one capability, could not follow `/proc/self`, and read only the first thread's folder in `/proc`.

## Fix

They count that capability and a descriptor's own mode, follow such a path in the client's folder, and use a thread that runs.

## Cost

None.
