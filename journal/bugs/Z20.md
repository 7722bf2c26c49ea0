# Z20. In a will that is over half full, a refused request can take a lost lease off the list

- **Status:** open
- **Rank:** 3
- **Test:** `FullWill.KeepsALeaseListedWhoseRequestWasRefused` in `tools/sim/open_bugs/full_wills_test.cc`
- **Found by:** the fix of [X90](X90.md)
- **Known issue:** If a host dies with over 1,130 leases that have no definition, one can leave `tenure lost` without being granted, if its asker's host dies or loses most disks just before the grant. Give such a cluster a larger `--will-size`: 2 MiB for each 1,130.

## How it showed

By reading, and then in its story.

## Cause

A will that runs out of sectors takes back those of plain leases' trials, so that it can list more leases. Those items have their receipts before their grants.

## Fix

Not built. A trial for every item would halve the room that a will is promised to have. Left to try: write such a receipt after its grant too, and have a list leave out an item with no trial if a live host holds its lease.
