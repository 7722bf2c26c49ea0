# H54. A dispute opens if no disk that answers shows that a blind claimant has ended

- **Status:** open
- **Rank:** 3
- **Test:** `RollingArrays.OpenNoDisputeAfterManyBlindClaims`, `LateRecords.OpenNoDisputeIfEveryHostStopsAsTheyLand` in `tools/sim/open_bugs/needless_disputes_test.cc`
- **Found by:** the work on T96 and H34
- **Known issue:** After a host that joined while an array was down has ended, a join or reload can grant nothing for a fence time, and status from the disks is `unavailable`. That takes a second array down, and over 16 such joins under its ID; or its last write landing after its verdict, just as every host that knew of that goes down. Wait, or start a host with the ID that the message names.

## How it showed

In [T96](T96.md)'s story, the ID's next holder writes the pulses of 0.2.0, or 17 more blind claimants have the ID while C is down. In [H34](H34.md)'s, every host goes down just as the late record lands.
A new daemon's first grant then waits a fence time.

## Cause

The reader sees a tagged record, a verdict that does not name it, and no pulse that does. It would see the same if that host still ran and the verdict were a stray's, and there it must wait: [H15](H15.md).

## Attempts

T96 and [H52](H52.md) pass the knowledge on wherever a host of this release has it and a sector has room. Here the successor never writes it, the pulse is full, or it ended with the hosts.

The notebook now keeps the verdicts on blind claimants until their drains, so the third case takes more than a restart of every daemon: `LateRecords.OpenNoDisputeIfEveryDaemonStopsAsTheyLand`.
In the first two, a host that joins while every disk is ok now takes that ID and rewrites its record: `RollingArrays.OpenNoDisputeOnceAHostHasJoinedWithEveryArrayUp`.
[H35](H35.md) says why the board does not name such claimants.

## Cost

The notebook has one more kind of note, with 24 bytes for each such verdict. It is committed when they change.
