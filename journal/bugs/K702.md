# K702. One silent rollback hides a whole host from a joiner that had every disk

- **Status:** fixed
- **Rank:** 1
- **Test:** `JoinerRollbacks.HideNoHostFromAJoinerThatLosesADiskOnlyAfterwards`, `JoinerRollbacks.HideNoHostThatJoinedBesideAPeerWhichHasLeft`, `JoinerRollbacks.LeaveNoDiskUndrainedForSuchAHost` in `tools/sim/stories/cold_rollbacks_test.cc`
- **Found by:** a tester of 0.5.0, on real daemons

## How it showed

After a clean stop, H boots and loses C. R boots 17 s later with every disk, and C is its nearest. H joins, is granted a lease, and hangs. A goes back 5 s in silence, and R loses B. R joins, and is granted the lease while H's holder writes.

## Cause

The fix of [F202](F202.md) had a joiner look for a first host only while it lacked a disk. It counted the other looks as made.

## Fix

A joiner looks on every disk, whether it lacks one or not, and keeps any doubt after it has joined. Three more cases had the same cause:

- A host that joins on a peer's word leaves no mark. So a joiner that sees its last peer leave now counts that as a missed host.
- The wait for a host that was known only by its mark began when the mark was seen. But that host may renew until a rollback just before the join, so it begins then. A redrawn story found that, with a grant 0.6 s early.
- Only the disks that the joiner used were drained for a missed host. Now all are.

[The decision](../hidden-holders.md) says why a host does not simply wait a fence time after each start.

## Cost

During a cold start, each joiner reads one sector a second from each disk. One that missed a look checks each disk's drain once, a fence time later. If a disk is missing from its start on, its leases that name no disk wait for that one.
