# A1. A reload reports success though it has not applied a setting

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_reload_applies_each_setting_or_says_that_it_has_not` in `tests/test_config.py`
- **Found by:** the history does not say

## How it showed

After an edit of `name`, `host_id` or `[watchdog]`, `tenure restart` said only that the daemon had restarted. Status then gave the new name for this host, while every peer saw the old one.

## Cause

A successor takes its name and ID from the notebook, and the feeder reads the file only when it starts. Nothing compared those with the settings.

## Fix

The successor does, and `tenure restart`, status, the doctor and the log name each setting that was not applied. To refuse the reload would have stopped an upgrade on a host whose hostname had changed.

## Cost

After a crash, the daemon no longer knows that the feeder has older settings.
