# T921. After a take-back, an older service does not keep the image

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_take_back_forgets_no_service` in `tests/test_image_writers.py`
- **Found by:** a tester of the holders' fixes, who wrote none of the code
- **Known issue:** A service that is older than the grant does not keep a dead holder's image after a take-back, nor without one. Let it take the lease itself, or hand it the socket.

## How it showed

A service opened the image for its holder, which offered it, took it back and was killed. The image moved while the service wrote.

## Cause

It was a hole in [R100](R100.md)'s search at the grant: the take-back noted afresh who had the image open.

## Fix

A daemon whose offers kept that note passed the test. But the search is undone, so this is now a case of R100.

## Cost

None.
