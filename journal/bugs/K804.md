# K804. A host of 0.4.1 that boots during `disk add` is let in, and then reset

- **Status:** fixed
- **Rank:** 4
- **Test:** `AfterAChange.HasBegunNoOlderHostCanJoin` in `tools/sim/stories/after_changes_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

It joined while the new LUNs were written. The change was taken back, which put level 2 in every header, and the host lost all its disks.

## Cause

The level was raised only by the first step, which came after the fill.

## Fix

A growth begins with a step that moves nothing, as a removal does. Its round finds any such host before a header is written, and none joins afterwards. It costs one round.
