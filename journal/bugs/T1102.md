# T1102. After one disk is restored to before `--add-disks` and its repair, the advice goes in a circle

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_or_maintained_if_no_host_runs_though_it_has_missed_a_repair_too` in `tests/test_more_disks.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A cluster grew from one disk to three, and disk 0 was repaired. With the hosts stopped, it was restored to before both. Each daemon asked for a maintenance with every disk, and the maintenance for `--without 0`, after which no host joined either.

## Cause

A maintenance took a disk that had missed a repair only if most disks had been restored. But hosts do not join beside a majority of an older, shorter list.

## Fix

It now also takes such a disk from before `--add-disks`, with `--restored`, which its refusal names. A LUN with another WWID is still refused, and the disk vouches for no drain.

## Cost

With no WWIDs, only the operator's word tells it from the retired LUN.
