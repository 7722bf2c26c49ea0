# A208. A `disk add` that comes too late leaves nobody to finish the replacement

- **Status:** fixed
- **Rank:** 4
- **Test:** `Plan.IsFinishedThoughAnOperatorTriedTooLateToEndIt` in `tools/sim/stories/replacement_plans_test.cc`
- **Found by:** a tester of the fixes to changes of disks, on real processes

## How it showed

The replacement's host retired the old disk just as the operator called it off, and died. The new disk stayed out.

## Cause

[K714](K714.md)'s fix had struck the plan out.

## Fix

The command posts it again, as it says that it came too late.
