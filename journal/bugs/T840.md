# T840. The reload that upgrades from 0.4.0 takes an edit of `[image_names]`

- **Status:** fixed
- **Rank:** 1
- **Test:** `Levels.AndThisReleaseFromJoiningOneThatRuns` in `tools/sim/stories/levels_test.cc`
- **Found by:** a tester of these fixes, who wrote none of the code

## How it showed

A host's file gained an inner folder's line before the upgrade. The host was then granted a held image.

## Cause

[T780](T780.md)'s fix goes by a note that 0.4.0 does not write.

## Fix

The new program makes that note from the old daemon's copy of its settings.

That code has gone since, as a daemon of 0.4.0 is no longer upgraded in place: see [R448](R448.md).

## Cost

A daemon of 0.4.0 that ran without the packaged unit, and so with no `$RUNTIME_DIRECTORY`, left no copy. Its upgrade counts as a new join: see [R821](R821.md).
