# X90. A refused request can take a lost lease that has no definition off the list

- **Status:** open
- **Rank:** 3
- **Test:** `LateReceipt.OfARequestThatWasRefusedLeavesALeaseWithNoDefinitionListed` in `tools/sim/open_bugs/plain_receipts_test.cc`
- **Found by:** the fix of [T331](T331.md)
- **Known issue:** A lost lease with no definition can leave `tenure lost` without being granted, if its asker's host dies or loses most disks just before the grant. Ask again for a lease that was unavailable. Guests with definitions are not affected.

## Cause

Its receipt comes before its grant, and is final on any one disk.

## Options

Give every item a sector for a trial. That costs a sector for each lease, and a read and a write for each takeover.
