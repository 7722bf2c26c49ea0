# T335. A stall of a few seconds refuses a call for several leases, and still takes a lost guest off the list

- **Status:** fixed
- **Rank:** 3
- **Test:** `LostLeases.ACallForAllOrNoneSitsOutAShortStallOfItsReceipts` in `tools/sim/stories/lost_leases_test.cc`
- **Found by:** tests of [T232](T232.md)'s fix

## How it showed

The disks stalled for 7 s as a call for all or none wrote its receipts. It was refused, the receipts then landed, and the guest was gone with its definition. An image's bundle takes the same path.

## Cause

Confirming had the patience of a read: 3 s with no majority, however long the call was willing to wait.

## Fix

It goes on until 12 s after the call's wait, as a lone request does. What is left is [T331](T331.md).
