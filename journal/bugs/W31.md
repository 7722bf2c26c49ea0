# W31. A record that the disks have lost takes the length of its host's queues with it

- **Status:** fixed
- **Rank:** 2
- **Test:** `Drains.ACheckOutlastsTheBacklogOfAHostWhoseRecordIsLost`, `Drains.AMaintenanceKeepsTheBoundWithTheDutyToDrain` in `tools/sim/stories/backlogs_test.cc`
- **Found by:** the work on W30

## How it showed

In the simulator, a holder's record was on disks A and C. It died with 1,024 writes queued in B, which serves hosts by turns. A was restored, and a rival that could not reach C trusted A and B blind.
It drained B for whomever it might have missed, with a check of the usual length, and was granted a lease whose writes could still land.

## Cause

Only the record gave [W17](W17.md)'s number.

## Fix

The bound in the header has since replaced this fix and its mutations: see [W20](W20.md).

A host also posts the number on the board, which goes to every disk and which every host mends. A daemon that is blind, or knows of a hidden record, outlasts the greatest that has been posted. So does a maintenance.

No grant waits for that post. If every disk that the rival reaches has missed or lost it too, the check is as short as before, which is a case of [W20](W20.md).

## Cost

The marks have one more field. A daemon of 0.2.0 drops it when it writes them, and the others put it back.

The number falls only at a maintenance. Until then, a daemon that has been blind checks for the longest queues that any host has had, even if they have been shortened since.
