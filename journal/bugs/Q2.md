# Q2. A host whose queues grow past the bound keeps its leases, and no takeover outlasts its backlog

- **Status:** open
- **Rank:** 2
- **Test:** `HeldWrites.ACheckOutlastsQueuesThatGrewPastTheBoundLongAgo` in `tools/sim/open_bugs/held_writes_test.cc`
- **Found by:** a second reader of [W20](W20.md)
- **Known issue:** A host that gains connections beyond `--queue` keeps the leases that it has. If it then dies with that many writes queued in a slow array that serves hosts by turns, they can land after the takeover. It logs an error every minute and shows its disks as `degraded`: remove the connections, or move its guests.

## How it showed

In the simulator, a holder's queues grow from 256 to 1,024. A minute later it dies with that backlog, and the rival is granted a lease whose writes can still land.

## Cause

Format 2 was safe here, as the host told of its queues in its record within a renewal. The bound replaced that, and the story of that case was given a bound of 1,024.

## What could be tried

- The host names its depth in its pulse while it is over the bound. The verdict carries that, and its drain checks are as much longer. It is a small part of the mechanism that W20 deleted.
- The host stops its holders, and waits for their writes. That is safe, but adding a path would then stop every guest.
