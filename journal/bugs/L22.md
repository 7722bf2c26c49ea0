# L22. The seeds' operator leaves a disk whose signpost went bad during its repair

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_disk_that_is_damaged_during_its_repair_is_emptied` in `tests/test_past_seeds.py`
- **Found by:** the seeds

## How it showed

Seed 2858 with `--luns` ended with "a disk has not been repaired".

## Cause

A fault corrupted sector 0 of a new disk before its repair had written the headers. Hosts rightly called the disk foreign, as that could be somebody's partition table.
The simulated operator empties such a disk, but looked only at its headers.

## Fix

It looks at the signpost too, as a host does.

## Cost

None.
