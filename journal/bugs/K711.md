# K711. After `disk add`, running hosts leave a restored first disk open to a host with the old list

- **Status:** fixed
- **Rank:** 1
- **Test:** `AfterAChange.ARestoredFirstDiskLetsInNoHostWithTheOldList`, `AfterAChange.AFirstDiskThatWasRestoredWhileNoHostRanKeepsOutTheNewList` in `tools/sim/stories/after_changes_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

One disk became three. After a maintenance, or a repair of disk 0, that disk was restored to when it was the only one. A host with the old list then joined a cluster of one, and was granted a lease that was held.

## Cause

There were two records of a cluster's disks: the count in the header, and the places in the step. The guard of [K215](K215.md) read only the count, which a live change never raises. The step was written only to disks that the host could use.

## Fix

Guards go by `Label::seats`, which reads both. A host tells any header that the cluster has left behind of the present disks, after a look for other data. A host that boots refuses disks on which a cluster of the old list may be running, as it did after `--add-disks`.

It costs one read of 128 KiB before that write. If the host with the old list reads the disk first, that is still [R501](R501.md). See [the decision](../ending-changes-of-disks.md).
