# K762. A typo in tenure.toml stops udev from protecting devices, with no reload

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_typo_in_the_settings_does_not_stop_udev` in `tests/test_flag_owner.py`
- **Found by:** a tester of 0.5.0

## How it showed

The operator added a line with no quotes, and did not reload. A listed device that appeared then stayed writable.

## Cause

`tenure-protect` needs the settings for the place of the daemon's notes, and gave up if they were not TOML.

## Fix

It passes over each line that is not TOML, as it did over bad values.

## Cost

None.
