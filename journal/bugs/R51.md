# R51. A bad sector among the cordons is never mended if it lists nobody

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_unreadable_bucket_is_mended_though_it_lists_nobody` in `tests/test_cordons.py`
- **Found by:** a check of the promises

## How it showed

Every status read the sector, so its disk stayed `degraded` on every host.

## Cause

A damaged copy counted as version 0, and so was not behind an empty bucket.

## Fix

A damaged copy is behind every version.

## Cost

None.
