# G6d. A suspended `tenure maintain` that wakes can damage a disk

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_run_that_is_suspended_as_it_writes_dies_before_another_could_finish` in `tests/test_maintenance.py`; `PausedMaintenance.LeavesTheOnlyDiskWhole` in `tools/sim/open_bugs/operators_word_test.cc`
- **Known issue:** If the machine that runs `tenure maintain` is paused, or queues its writes, and a second run finishes meanwhile, the first one's late write can damage a disk, which a cluster of one disk cannot survive. Power that machine off before you run it again elsewhere.

## How it showed

In the simulator, a run on one disk freezes as it sends a write, and wakes after a second run has finished. No host can
then join.

## Cause

A run checks the labels and then writes, and nothing makes those two steps one. Disks have no compare-and-write.

## Attempts

From each check to the end of its write, a kernel timer now stands ready to kill the process after a fence time. A
second run waits that long before it writes anything but labels. That closes the case of a stopped process, as after
Ctrl-Z.

It leaves a virtual machine that is paused, whose timers stop too, and a write that multipath queues on the first
machine. Closing those needs either a watchdog on the machine that runs the command, or a format in which each revision
has sectors of its own, headers included.

## Cost

A run that is suspended in a write, or takes a fence time over one, is killed and must be run again.
