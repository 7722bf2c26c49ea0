# T822. A waiter's shell that has the image open keeps the last holder's lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_no_older_process_reader_or_waiter_does` in `tests/test_image_writers.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A shell opened an image, and ran `timeout tenure run` for it. The last holder's lease stayed `ending` until that wait ran out.

## Cause

[R100](R100.md)'s rule excused only another client's process group, and `timeout` makes a new one.

## Fix

It excuses that client's session, and its ancestors.

## Cost

A true writer is excused too if it has a client there. That is left to R100.
