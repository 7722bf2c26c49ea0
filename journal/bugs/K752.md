# K752. A change in the number of disks never ends if an array and the command's host die

- **Status:** fixed
- **Rank:** 3
- **Test:** `JointStep.EndsThoughItsLeaderAndAnyOneDiskAreLost`, `JointStep.EndsAfterAPowerLossThatANewDiskDoesNotSurvive`, `JointStep.ThatNeedsADeadDiskLeavesTheLeaseToTheOperator`, `JointStep.IsEndedByACommandThatThenDoesItsOwnJob` in `tools/sim/stories/after_changes_test.cc`
- **Found by:** two testers of 0.5.0, on real processes

## How it showed

The cluster stayed in the joint step, with no disk to spare, and a second lost array reset every host. The hosts' retries held the lease on the disks nearly all the time, so the remedies exited with 75.

## Cause

A host that took over could only go forward, and only once every disk had the step.

## Fix

It goes to either side, and needs only two disks of each majority of the other side to have the step. With any one disk down, some side is then open. A disk that is declared gone counts for nothing. No host takes the lease for a change that it cannot end, and commands wait out a turn. A command that ends somebody else's change goes on with its own job.

[The decision](../ending-changes-of-disks.md) has the argument, and why two dead disks can need the operator's word.
