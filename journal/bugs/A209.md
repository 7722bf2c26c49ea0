# A209. Beside a restored first disk that 0.5.0 has left open, no host can be upgraded

- **Status:** fixed
- **Rank:** 4
- **Test:** `AfterAChange.AFirstDiskThatWasRestoredWhileNoHostRanKeepsOutTheNewList` in `tools/sim/stories/after_changes_test.cc`
- **Found by:** a tester of the fixes to changes of disks, on real processes

## How it showed

A reload into the fix of [K711](K711.md) was refused, with the advice to stop every host.

## Cause

The vetting ran a check that is meant for a host which joins.

## Fix

Only a join runs it, so the reload goes ahead and closes the disk. A host that boots before that is still refused, and is told of `disk repair`.
