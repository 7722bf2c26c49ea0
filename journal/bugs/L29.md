# L29. A watch says for good that a held lease is free

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_watch_keeps_a_holder_that_an_older_record_lacks` in `tests/test_past_seeds.py`
- **Found by:** the seeds

## How it showed

Seed 13034963, one of four failures among 60,000 from 13000000. Just after a disk was restored, a watch told of a grant, and 0.14 s later that the lease was free. It never told of that holder again.

## Cause

The watch had read the holder's area, which was ahead of the record that its host knew. The next record to arrive lacked the lease, which passed for a release. A term that has ended is never told again.

## Fix

A holder stays until the record is as new as the area that showed it, or its host has a verdict.

## Cost

None.
