# T1083. A release frees an image that a child under `su` still writes

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_even_one_that_has_lost_its_mark_as_under_su` in `tests/test_image_writers.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A program under an outer `tenure run` took an image, started a writer with `runuser`, and called `release`. Another host was granted the image, and saw it grow.

## Cause

A writer with another client in its session counts only if it is the holder's. [K111](K111.md)'s rule knew that only by the mark, which PAM resets.

## Fix

The holder's tag in the record of forks shows it too.

## Cost

None.
