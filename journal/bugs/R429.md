# R429. Receipts that are zeroed in a spare ID's will list a stopped guest as lost

- **Status:** fixed
- **Rank:** 3
- **Test:** `SpareWill.ListsNoStoppedGuestWhoseReceiptsAreZeroed`, `SpareWill.NorIfOneOfThoseDisksWasNeverFilled` in `tools/sim/stories/spare_wills_test.cc`
- **Found by:** a second reader of [T422](T422.md)'s fix

## How it showed

By reading, and then in its story. The receipt was on two disks, and both copies became zeros.

## Cause

A spare ID's will need not have been filled on every disk, so zeros there pass for a sector that was never written.

## Fix

The holder fills its blank slots on each disk before it writes a head there, and says so in that head. Zeros on such a disk are damage, and no blank on another counts against them. A disk that no holder has reached is [R440](R440.md).

## Cost

An heir on a spare ID reads the slots once on each disk.
