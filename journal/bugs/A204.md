# A204. A change in the number of disks can need the operator after three faults

- **Status:** open
- **Rank:** 4
- **Test:** `JointStep.EndsWithNoOperatorThoughAnOldDiskAndANewOneAreDown`, `JointStep.EndsWithNoOperatorAfterAPowerLossWithAnOldDiskDown` in `tools/sim/open_bugs/stuck_changes_test.cc`
- **Found by:** the work on K752
- **Known issue:** If the host of a `tenure disk add` or `disk remove` of two disks dies in its last seconds, and two arrays are down, the change waits with no disk to spare. So it does after a power loss just then, with one of the smaller set down. Bring an array back, repair its disk, or run `tenure disk gone` for it.

## How it showed

It is what [K752](K752.md)'s fix leaves. In the simulator, the hosts stay in the joint step, and grants go on.

## Why it is not fixed

With two disks down, either side lets one restore give two holders: [the decision](../ending-changes-of-disks.md) has both runs. Nobody else has checked them yet.

After a power loss, the hosts trust their disks blind, so a disk that would leave may be all that shows some dead holder. A step that carried that doubt, as a vote's does, was not tried.
