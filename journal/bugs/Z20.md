# Z20. In a will that is over half full, a refused request can take a lost lease off the list

- **Status:** fixed
- **Rank:** 3
- **Test:** `FullWill.KeepsALeaseListedWhoseRequestWasRefused`, `FullWill.ListsNoLeaseThatIsHeldThoughItHasNoReceipt`, `FullWill.ListsALeaseAgainWhoseRescueFailed` in `tools/sim/stories/full_wills_test.cc`
- **Found by:** the fix of [X90](X90.md)

## How it showed

By reading, and then in its story.

## Cause

A will that runs out of sectors takes back those of plain leases' trials, so that it can list more leases. Those items had their receipts before their grants. So did every plain lease in a will of 0.4.0.

## Fix

Every receipt follows its grant. Where there is no trial, the taker's own entry stands for one: a list leaves such a lease out if a live host holds or claims it alone.
It reads the entries and then the receipts again, since an entry goes only after its receipt has come. A watch is woken 5 s after such a list, as a claim can end with no news.

A trial for every item would have halved a will's room. A trial in the receipt's own sector could land late, and wipe out the next holder's receipt.

## Cost

A list that has such a lease also reads who holds it, and reads the wills twice. The lease is hidden for as long as a ballot for it lasts.
If its next holder dies before its own will has it ([R401](R401.md)), it is listed under the earlier host. A host of 0.4.0 lists it for 2 s after the grant.
