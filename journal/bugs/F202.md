# F202. One silent rollback hides a whole host from another that is starting

- **Status:** open
- **Rank:** 2
- **Test:** `JoinerRollbacks.HideNoHostThatHasJoinedMeanwhile` in `tools/sim/open_bugs/cold_rollbacks_test.cc`
- **Found by:** the work on [F200](F200.md)
- **Known issue:** A lease can be granted twice if two hosts start while no other runs, share only one disk, and that goes back to before the first one joined, with no connection broken. The first must also fall silent just then, and the second must not have seen it. Mend lost paths promptly, so that any two hosts share two disks.

## How it showed

In the simulator, every host has left. H boots on A and B, and R 10 s later on A and C. R is frozen for 8 s, in which H joins and is granted a lease.
H is then cut off, and A goes back to before its claim of an ID. R joins, and is granted the lease 28 s before H's writes must have ended.

## Cause

R counts the time before its first pulse as a gap, and waits for each host that the disks show. They show nothing of H. Nor did H wait for R, which had no ID.

## Left to try

H says in the marks that it has joined, 3 s before any grant. So a joiner that lacks a disk could read them every second, and wait a fence time if it was held up for longer.
