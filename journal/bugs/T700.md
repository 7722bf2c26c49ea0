# T700. With an array down, a fence takes a whole fence time just after the daemons reload

- **Status:** open
- **Rank:** 4
- **Test:** `YoungConnections.LetAFencedHostsLeaseMoveWithinTenSeconds` in `tools/sim/open_bugs/young_connections_test.cc`; `VotedOut.AFenceTakesTenSecondsJustAfterEveryDaemonRestarts` in `tools/sim/stories/voted_out_test.cc`
- **Found by:** a tester of the fixes to fencing, who wrote none of the code
- **Known issue:** While an array is down, and within a fence time of every daemon's start or reload, `tenure fence` resets the host at once but moves its leases only when that time has passed. To prevent it, vote a lost array out early, with `tenure disk remove`.

## How it showed

Both daemons reloaded, and an array died 3 s later. The fenced host was reset after 3 s, and its lease moved after 33 s.

## Cause

A disk may have lost pulses before a new connection. So without every disk, a verdict needs connections that are a fence time old.

## Fix

None yet. No later pulse can put off the reset of a host that obeys an order, so a judge could go by that pulse on any trusted disks. That was built, and the verdict came after 7 s.
But the lease still moved only after 35 s, when the connections were a fence time old, so it was taken out. By the code, the winner waits that long to be sure of the dead host's will. An audit compares no wills, so its trust cannot stand in.

## Once the disk is voted out

After [the vote](../following-steps.md), the lease moves after 7 s. Until then it takes as long as the connections are young.

## Cost

None.
