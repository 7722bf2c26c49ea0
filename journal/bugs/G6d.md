# G6d. A suspended `tenure maintain` that wakes can damage a disk

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_run_that_is_suspended_as_it_writes_dies_before_another_could_finish` in `tests/test_maintenance.py`; `PausedMaintenance.LeavesTheOnlyDiskWhole`, `PausedMaintenance.IsTakenOverOnTheOperatorsWord`, `PausedMaintenance.HostsMendItsLateAnnouncement` in `tools/sim/stories/paused_maintenance_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

In the simulator, a run on one disk freezes as it sends a write, and wakes after a second run has finished. No host can
then join.

## Cause

A run checks the labels and then writes, and nothing makes those two steps one. Disks have no compare-and-write.

## Fix

From each check to the end of its write, a kernel timer stands ready to kill the process after a fence time. A second run waits
that long before it writes anything but labels. That covers two runs on one machine, which are paused together and share its paths.

A run on another machine, or in another boot, is refused while one is unfinished, until the operator adds `--take-over`. To be seen
even if it stops at its first write, a run first marks only the second copy of each header, which does no harm if it is late.

Two runs that start on two machines at once find each other's announcements after a drain check. They can miss each other only if
one is held up for all of that check between its look and its announcement, and the other is then paused in its very next write.

## Cost

A run that is suspended in a write is killed. After a reboot, or on another machine, an interrupted run needs `--take-over`, as does one
that 0.2.0 left. Each run makes one more write to each disk.
