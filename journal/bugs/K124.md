# K124. Five stories of slow arrays fail with the cache on

- **Status:** open
- **Rank:** 5
- **Test:** `test_stories_of_slow_arrays_pass_with_the_cache_too` in `tests/test_strictness.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** Five stories of slow arrays fail with the cache, which clusters of over 960 hosts use.

## How it showed

`table_only.txt` leaves them out. The cache's threshold was also raised past the hosts of the tests that were meant to meet it.

## Cause

They are [X11](X11.md) and [T426](T426.md), and a storm that is 0.6 s late.

## Fix

They now run unchanged with the cache forced on, and are expected to fail.

## Cost

Half a minute of CPU in CI.
