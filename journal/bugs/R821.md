# R821. The upgrade of a 0.4.0 daemon that ran without the packaged unit takes an edit of `[image_names]`

- **Status:** open
- **Rank:** 1
- **Test:** `test_and_from_one_that_kept_no_copy_of_its_settings_either` in `tests/test_renamed_images.py`
- **Found by:** a second reader of the fixes, who wrote none of the code
- **Known issue:** If `tenured` 0.4.0 runs with no `$RUNTIME_DIRECTORY`, the reload that upgrades it accepts an edit of `[image_names]`. A held image can then get a second writer. Leave that table alone until the upgrade is done. The packaged unit is not affected.

## How it showed

It is the rest of [T840](T840.md), and was found by reading. In the test, a daemon with neither a note nor a copy stands for 0.4.0. After the reload, both hosts hold one image.

## Cause

Such a daemon left no note of its names and no copy of its settings, so the new program has nothing to compare.

## Fix

None was tried. Refusing every such reload would also stop the upgrade of hosts that changed nothing. Left to try: hosts compare their names through the disks.
