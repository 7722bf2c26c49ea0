# H18. A write that a joiner sent before it armed gets it reset

- **Status:** fixed
- **Rank:** 4
- **Test:** `StuckClaims.AClaimThatFailsDoesNotWaitForAnEarlierWriteOfTheMarks` in `tools/sim/stories/stuck_claims_test.cc`
- **Found by:** the work on the disks

## How it showed

A block device stalled and kept its writes. A host with no ID wrote the marks to it while unarmed, armed later for a claim, lost that, and was reset.
It first showed on 3 of 20 seeds of another story, which no longer reach it. The new story stalls the disk at that very write, and showed the reset on all 5 of its seeds.

## Cause

A claimant that has lost disarms only once all its writes have ended, and that took in the marks. But a host with no ID writes those unarmed, so nothing relies on a reset to end such a write.

## Fix

A host with no ID still tries to abort a write of the marks, but disarms even if the kernel keeps it. The simulator's check of a disarm allows that one sector, and only to such a host.

A stuck write of the claim itself is [H16](H16.md). A write that an earlier daemon left in the kernel still keeps its successor armed, as its sectors are not known.

A second reader, a language model that did not write this, found the old check wrong for that sector. A host with no ID may send the same write a moment after it disarms, in 0.2.0 too, so waiting for it proved nothing.
Readers merge the copies of the marks, and mend one that a late write has set back. The exemption is for a write of that one sector. It rested on the node's own word that it had no ID, and now also
on the simulator's record that the host has never joined.

## Cost

None.
