# R821. The upgrade of a 0.4.0 daemon that ran without the packaged unit takes an edit of `[image_names]`

- **Status:** fixed
- **Rank:** 1
- **Test:** `Levels.AndThisReleaseFromJoiningOneThatRuns` in `tools/sim/stories/levels_test.cc`
- **Found by:** a second reader of the fixes, who wrote none of the code

## How it showed

It is the rest of [T840](T840.md), and was found by reading. In the test, a daemon with neither a note nor a copy stands for 0.4.0. After the reload, both hosts hold one image.

## Cause

Such a daemon left no note of its names and no copy of its settings, so the new program has nothing to compare.

## Fix

That reload is refused if the file has names, and has changed since the old daemon began. A daemon now leaves its note even if it has no names. Upgraded hosts also [compare theirs](R143.md).

That code has gone since, as a daemon of 0.4.0 is no longer upgraded in place: see [R448](R448.md).

## Cost

Such a host must leave and join again to upgrade, even if the edit was to another setting.
