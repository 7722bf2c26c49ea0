# U2. Status from the disks trusts outdated disks, and advises blanking the only current one

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_no_lease_is_shown_as_free_and_no_disk_is_to_be_blanked` in `tests/test_restored_majority.py`
- **Found by:** the history does not say

## How it showed

With two disks restored from before a maintenance, `tenure status --disk` showed a held lease as free, and advised a
blank disk in the place of the third. Following that made generations fall. The reproducers failed without the fix.

## Cause

The largest group of disks was believed whatever its revision, and every `foreign` disk got the same advice.

## Fix

The newest revision of the cluster is the one that counts. If most disks are older, the status is `unavailable`, lists
no holder, and says to run `tenure maintain`, as does the doctor. Status never advises a blank disk, and adds no advice
to a detail that names a command.

## Cost

None.
