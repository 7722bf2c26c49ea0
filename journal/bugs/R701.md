# R701. A call for all or none can go unanswered for over 15 s after its wait

- **Status:** fixed
- **Rank:** 4
- **Test:** `LateRefusals.ACallForAllOrNoneIsAnsweredThoughItsReceiptsStall` in `tools/sim/stories/late_refusals_test.cc`
- **Found by:** a sweep of sickly seeds for [R700](R700.md)

## How it showed

A host won both leases of a call, and then lost its majority. The call had no answer 15 s after its wait. This is what is left of [Z96](Z96.md).

## Cause

Three waits add up, with no bound on their sum: the last attempt, at least 12 s for the receipts, and then 3 s for the releases.

## Fix

The receipts have a lone request's bound: unless a disk is slow, 12 s after the wait, once they have had 2 s. The releases get only what is left of 14 s, or a moment.

## Cost

Such a refusal can come before other hosts see the leases free.
