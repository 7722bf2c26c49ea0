# R448. While a 0.4.0 daemon is a member, a guest whose host dies at a migration's switch is not listed

- **Status:** fixed
- **Rank:** 3
- **Test:** `Levels.KeepOlderHostsFromJoiningThisRelease`, `Levels.AndThisReleaseFromJoiningOneThatRuns` in `tools/sim/stories/levels_test.cc`
- **Found by:** a second reader of the changed tests

## How it showed

By reading. It is what [R428](R428.md)'s fix leaves. The story gives one member's pulses that release's level.

## Cause

An older daemon writes no receipt for a guest that arrives, so no offer stays listed beside one.

## Fix

The set-up is refused. A host neither joins nor reloads while a pulse of level 0 rises, and each member posts level 1 in the marks, which turns later hosts of 0.4.0 away.
The special case is gone, and with it the code of [T840](T840.md), [R821](R821.md) and [T964](T964.md).

Three things that name that release stay. Its disks must open. A guest that it started may still run, and hold only an NBD export's older lease. Its feeder may still run, as no upgrade restarts that.

A host of 0.4.0 that renews on no disk during the check is not seen.

## Cost

A running cluster upgrades through 0.4.1. On disks of level 0, the first join or reload reads every pulse, and waits one slow renewal if a host of 0.4.0 was the last to run.
