# F202. One silent rollback hides a whole host from another that is starting

- **Status:** fixed
- **Rank:** 2
- **Test:** `JoinerRollbacks.HideNoHostThatHasJoinedMeanwhile`, `JoinerRollbacks.HideNoSuchHostOnceTheJoinerHasNewConnections` in `tools/sim/stories/cold_rollbacks_test.cc`
- **Found by:** the work on [F200](F200.md)

## How it showed

In the simulator, every host has left. H boots on A and B, and R 10 s later on A and C. R is frozen for 8 s, in which H joins and is granted a lease.
H is then cut off, and A goes back to before its claim of an ID. R joins, and is granted the lease 28 s before H's writes must have ended.

## Cause

R counts the time before its first pulse as a gap, and waits for each host that the disks show. They show nothing of H. Nor did H wait for R, which had no ID.

## Fix

H says in the marks that it has joined, 3 s before any grant. So a joiner that lacks a disk, and knows of no running peer, reads them every second.
If it was held up for over 3 s, or saw such a mark and no pulse, its claims on a bare majority wait a fence time from then, and for a drain. A peer that has watched the disks since the joiner connected spares it that.
The wait outlasts a reconnection and a restart of the daemon. At first it did not, and the voucher of a peer that had missed H too then ended it.

To wait so after every such start would be simpler. But the first grant after a clean stop, with an array down, would then always take about 99 s.

The rule did not cover a joiner that had every disk at first. That was [K702](K702.md).

## Cost

One sector a second from each disk, during a cold start with an array down. If the host freezes meanwhile, or a read takes 2 s, its first grant comes up to 38 s later.
