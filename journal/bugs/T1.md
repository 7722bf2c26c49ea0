# T1. A host that reads the current disk late joins the revision from before a maintenance

- **Status:** fixed
- **Rank:** 1
- **Test:** `LaterRevision.StopsAJoinThatReadsItLate`, `LaterRevision.StopsTheGrantsOfAHostThatHasJoinedEvenIfItThenFails` in `tools/sim/stories/revisions_test.cc`
- **Found by:** tests of the operator's tools

## How it showed

After `maintain --timers patient --without 2`, disk 1 was restored from an earlier copy. A host booted while disk 0 took 1.3 s for a request. It
logged that disk 0 had had maintenance that the others lacked, joined all the same, and was granted a held lease with a lower generation.

## Cause

The labels were compared once, after a second's wait. Later, only a majority of closed disks stopped a join, and nothing stopped a grant.

## Fix

One label of a later revision shows that every other disk has forgotten. From then no disk is trusted, even if that one fails, and a join ends with
the same message as at the start. Both tests failed without the fix, and the original script now finds the host refused.

A host that never reads that disk cannot know. It has a majority that forgot, which is [G6b](G6b.md).

## Cost

A running host that is shown such a disk grants nothing until the disk shows another label, or the daemon restarts without it. It keeps its leases.
