# R701. A call for all or none can go unanswered for over 15 s after its wait

- **Status:** open
- **Rank:** 4
- **Test:** `LateRefusals.ACallForAllOrNoneIsAnsweredThoughItsReceiptsStall` in `tools/sim/open_bugs/late_refusals_test.cc`
- **Found by:** a sweep of sickly seeds for [R700](R700.md)
- **Known issue:** If most disks stall just after a call for all or none has won its leases, its refusal can come more than 15 s after its wait has ended.

## How it showed

A host won both leases of a call, and then lost its majority. The call had no answer 15 s after its wait. This is what is left of [Z96](Z96.md).

## Cause

Three waits add up, with no bound on their sum: the last attempt, at least 12 s for the receipts, and then 3 s for the releases.

## Fix

None has been tried. The three could share one deadline, but a receipt that lands after a refusal still ends a listing, so its wait must not get shorter.

## Cost

None.
