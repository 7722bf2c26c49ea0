# H35. A dispute opens while the only array that shows a blind claimant's successor is down

- **Status:** open
- **Rank:** 3
- **Test:** `StrandedRecords.OpenNoDisputeWhileAnotherArrayIsDown` in `tools/sim/open_bugs/stranded_records_test.cc`
- **Found by:** the work on T96
- **Known issue:** If a restore or a replacement leaves only one array with the last record of a free host ID, and another has that of an earlier holder which joined while an array was down, then while the first is down each join or reload grants nothing for a fence time, and status from the disks is `unavailable`. Start a host with the ID that the message names. A host that joins while every disk is ok takes one such ID by itself.

## How it showed

In the simulator, Y joins blind while C is down, and leaves. Z takes its ID and leaves too. C returns, B is restored to Y's time and catches up, and then A goes down.
A new host's first grant waits a fence time.

## Cause

Only A has Z's record and the pulse that names Y ([T96](T96.md)), as nobody rewrites a free ID's sectors. B has Y's record, and the board a later verdict. They would show the same if Y still ran and that verdict were a stray's.

## Attempts

T96's fix covers the story while A answers. Two more were weighed and not built. Another host's copy of Z's pulse could land late, on top of a later holder's.
A flag on the notice, that every disk was once seen to agree, would be believed of a stray after two restores, and would then free a live host's leases.

A joiner now prefers such an ID, as it does one with bad sectors, and so rewrites the record: `RestoredArray.HasItsStrandedRecordRewrittenByTheNextHostToJoin`.
That mends one ID for each host that joins, with no fixed ID, while every disk is ok. The story has no such join, and still fails.

The marks could name the tags of claimants that have ended, as a stray cannot forge that. It was not built: they have room for about 20, and one power loss with an array down makes every host a blind claimant.

## Cost

Hosts that boot together all try for that ID first, so most of them lose one claim.
