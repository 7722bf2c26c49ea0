# U8. A disk that holds ext4 is called blank

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_no_command_calls_a_file_system_blank` in `tests/test_reused_luns.py`
- **Found by:** the history does not say

## How it showed

`dump`, `status` and `doctor` called a LUN with ext4 blank, and advised a format or a repair. The reproducers failed
without the fix.

## Cause

They went by sectors 0 and 1 and the headers, and ext4 begins at sector 2.

## Fix

They read the first 128 KiB before they call a disk blank. The daemon does so only for a status: every host reads a
blank disk's label each second, and the protocol treats both kinds alike. So its log and its metrics still say `empty`.

## Cost

One more read of each blank disk in a status.
