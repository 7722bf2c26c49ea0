# O0. The soak resets 770 hosts, as a replaced disk is still empty when another dies

- **Status:** fixed
- **Rank:** 4
- **Test:** `Repair.OutlastsAStallOfTheOtherDisksAsItPostsItsMarks`, `Repair.FillsADistantDiskSeveralWritesAtATime` in `tools/sim/stories/repairs_test.cc`; `test_each_check_can_fail` in `tests/test_soak.py`
- **Found by:** the review of release 0.2.0

## How it showed

On a machine that was short of processor, a repair ran for 109 s and gave up. When the soak later killed a second disk, one of three was
left, and it called the resets needless.

## Cause

The repair wrote its filler one request at a time, and gave up on its marks after 10 s. The early admission of the new disk gave up after a
fence time. The soak counted the disk as back whatever had come of the repair.

## Fix

The filler goes up to 16 writes at a time, the marks are posted for four fence times, and the admission keeps trying. The soak fails a late
repair under its own name. The replay of 800 hosts on four cores that first showed it has not been run again.

## Cost

None
