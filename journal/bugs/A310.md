# A310. A disk that was plugged in for one run becomes a part of a host's definition

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_disk_that_is_plugged_in_for_one_run_does_not_outdate_it` in `tests/libvirt/old_definition_stories.py`
- **Found by:** a tester of the fix of [K734](K734.md)

## How it showed

A guest got a volume by `attach-disk --live`, migrated, and gave it up. Its next start had the volume again.

## Cause

Any difference of images made a definition outdated, and the hook then defined the guest just as it ran.

## Fix

A definition is outdated only if one of its targets has another image in the running guest. Only those disks' images are changed, so pending changes stay too. A disk that was added or removed for good on another host is left to [A300](A300.md).
