# T921. After a take-back, an older service does not keep the image

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_take_back_forgets_no_service` in `tests/test_image_writers.py`
- **Found by:** a tester of the holders' fixes, who wrote none of the code

## How it showed

A service opened the image for its holder, which offered it, took it back and was killed. The image moved while the service wrote.

## Cause

It was a hole in [R100](R100.md)'s search at the grant: the take-back noted afresh who had the image open.

## Fix

That search is undone. Linux now [tells the daemon of each open](R100.md) from the grant on, and an offer and its take-back carry that record along. [R160](R160.md) has the cases with no record.

## Cost

That of R100.
