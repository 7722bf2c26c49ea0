# T861. After a power loss and one restored disk, an old will replaces the true one

- **Status:** fixed
- **Rank:** 2
- **Test:** `FirstSweeps.AreAwaitedWhereOnlyAFarDiskHasTheWill` in `tools/sim/stories/first_sweeps_test.cc`
- **Found by:** a tester who checked a record of requests, and wrote none of the code

## How it showed

One array had missed a host's last changes, and a second was restored while the fleet was down. The third had them, and took 20 ms. A running guest left the list for good, and a stopped one was listed.

## Cause

A majority counted as swept once it had been connected for a fence time. But only members sweep, and after a power loss that time passes before any host joins.

## Fix

Until some host has been a member for a fence time, a read of the wills needs every disk that this host or a peer uses, unless a sweep has covered that disk since. If no member reaches it, that is [R443](R443.md).

## Cost

Just after a power loss, grants and lists wait for a far disk, or for the first sweep if the host lacks one.
