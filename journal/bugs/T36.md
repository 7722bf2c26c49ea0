# T36. A lease that is named for a disk reads stale pages of its partition

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_lease_that_is_named_for_a_disk_shows_what_was_written_to_its_partition` in `tests/alone/test_page_cache.py`
- **Found by:** tests of holders

## How it showed

Hosts A, B and A each added one to a byte of a partition, under a lease that was named for the disk. They wrote 1, 2 and 2.
That reproducer now writes 1, 2 and 3. Without the fix the test failed once in four runs, beside other clusters, whose
grants drop the same pages.

## Cause

The daemon dropped no pages for a name under `/dev`, and the library dropped only that node's. A partition or a volume on the disk
has a cache of its own.

## Fix

The exception is gone: the daemon drops the pages of all unmounted devices, whatever the name.

## Cost

Such leases now pay what the others do (D5).
