# H35. A dispute opens while the only array that shows a blind claimant's successor is down

- **Status:** fixed
- **Rank:** 3
- **Test:** `StrandedRecords.HoldUpNoGrantWhileAnotherArrayIsDown` in `tools/sim/stories/rolling_arrays_test.cc`
- **Found by:** the work on T96

## How it showed

In the simulator, Y joins blind while C is down, and leaves. Z takes its ID and leaves too. C returns, B is restored to Y's time and catches up, and then A goes down.
A new host's first grant waits a fence time.

## Cause

Only A has Z's record and the pulse that names Y ([T96](T96.md)), as nobody rewrites a free ID's sectors. B has Y's record, and the board a later verdict. They would show the same if Y still ran and that verdict were a stray's.

## Attempts

T96's fix covers the story while A answers. Two more were weighed and not built. Another host's copy of Z's pulse could land late, on top of a later holder's.
A flag on the notice, that every disk was once seen to agree, would be believed of a stray after two restores, and would then free a live host's leases.

For a while a joiner preferred such an ID, and so rewrote the record. That mended one ID for each host that joined while every disk was ok.

The marks could name the tags of claimants that have ended, as a stray cannot forge that. It was not built: they have room for about 20, and one power loss with an array down makes every host a blind claimant.

## Fix

[Incarnations](../incarnations.md). Y's record holds up only Y's own leases. And a host that has seen Z's record on a majority posts that Y has had an heir, as soon as it finds Y's on B, so usually not even those wait.

## Cost

A notice has 8 more bytes. [I2](I2.md) is what remains.
