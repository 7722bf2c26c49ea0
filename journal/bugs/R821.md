# R821. The upgrade of a 0.4.0 daemon that ran without the packaged unit takes an edit of `[image_names]`

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_and_from_one_that_kept_no_copy_of_its_settings_either` in `tests/test_renamed_images.py`
- **Found by:** a second reader of the fixes, who wrote none of the code

## How it showed

It is the rest of [T840](T840.md), and was found by reading. In the test, a daemon with neither a note nor a copy stands for 0.4.0. After the reload, both hosts hold one image.

## Cause

Such a daemon left no note of its names and no copy of its settings, so the new program has nothing to compare.

## Fix

That reload is refused if the file has names, and has changed since the old daemon began. A daemon now leaves its note even if it has no names. Upgraded hosts also [compare theirs](R143.md).

## Cost

Such a host must leave and join again to upgrade, even if the edit was to another setting.
