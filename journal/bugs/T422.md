# T422. Damaged receipts in a spare ID's will list a stopped guest as lost

- **Status:** fixed
- **Rank:** 3
- **Test:** `SpareWill.ListsNoStoppedGuestWhoseReceiptsAreDamaged` in `tools/sim/stories/spare_wills_test.cc`
- **Found by:** a second reading of [T301](T301.md)'s fix

## How it showed

A guest's receipt was on A and B, and both copies were damaged. The guest was listed again. On an ID that is not spare, it is left out.

## Cause

A spare ID's will need not have been filled, so damage there passed for a sector that was never written.

## Fix

Before a spare ID's holder writes a version of its will to a disk, it reads the new slots there, and fills any that have old data. So only a blank still passes for a sector that was never written.

## Cost

One more read for each version that adds slots. A receipt that an array turns to zeros still counts as never written on that disk: see [R429](R429.md).
