# S650. Beside a host of 0.4.1, an array that hangs as a host dies stops the other hosts' grants for a fence time

- **Status:** fixed
- **Rank:** 4
- **Test:** `Ripening.TakesNoSurveyOfTheLastReleaseForLeave` in `tools/sim/stories/ripening_test.cc`
- **Found by:** a tester, on real processes of both releases

## How it showed

Upgraded hosts granted nothing for 41 s, and no lease without image disks until the array was back. A fleet that was all upgraded did the same in one run of three, on an overloaded machine. That is not traced, and may be [S402](S402.md).

## Cause

When a host is late, a survey of 0.4.1 dates every disk. A host that had lost a disk took those dates for leave to pass over the ones that it used.

## Fix

A date that a majority of the disks share is no leave.

## Cost

Such dates may cover up true leave. [R524](R524.md) is closed only once no host runs 0.4.1 anyway.
