# G6i. An ID with a bad door cannot be claimed while another disk is down

- **Status:** fixed
- **Rank:** 4
- **Test:** `ShortOfADisk.AnIdWithABadDoorIsClaimed`, `ShortOfADisk.ABadDoorIsNotRewrittenIfALaterClaimMayHaveClosedIt` in `tools/sim/stories/short_of_a_disk_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A free ID had a bad door on B, and C was down. A host that asked for that ID did not join. The first test failed before the fix.

## Cause

A claim began only if both doors were intact on a majority, and only a claim or its winner may rewrite one.

## Fix

A claimant writes its nonce before it closes a door. So a claim passes one bad door on a disk whose nonce is intact and of no later epoch.
It still cannot win on a disk where its own door is bad, but closing that door mends it, and the next epoch is won.

## Cost

Half of such claims spend an epoch, and take a fence time longer. An ID whose nonce is bad too, or both of its doors, still waits for the other disk.
