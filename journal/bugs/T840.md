# T840. The reload that upgrades from 0.4.0 takes an edit of `[image_names]`

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_and_across_the_upgrade_from_a_daemon_that_noted_no_names` in `tests/test_renamed_images.py`
- **Found by:** a tester of these fixes, who wrote none of the code

## How it showed

A host's file gained an inner folder's line before the upgrade. The host was then granted a held image.

## Cause

[T780](T780.md)'s fix goes by a note that 0.4.0 does not write.

## Fix

The new program makes that note from the old daemon's copy of its settings.

## Cost

A daemon of 0.4.0 that ran without the packaged unit, and so with no `$RUNTIME_DIRECTORY`, left no copy. Its upgrade counts as a new join: see [R821](R821.md).
