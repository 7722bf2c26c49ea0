# R429. Receipts that are zeroed in a spare ID's will list a stopped guest as lost

- **Status:** open
- **Rank:** 3
- **Test:** `SpareWill.ListsNoStoppedGuestWhoseReceiptsAreZeroed` in `tools/sim/open_bugs/unfilled_wills_test.cc`
- **Found by:** a second reader of [T422](T422.md)'s fix
- **Known issue:** If arrays turn single sectors to zeros, a guest that was lost on a host with a spare ID can be listed again after it has been restarted and stopped. Stop it again.

## How it showed

By reading, and then in its story. The receipt was on two disks, and both copies became zeros.

## Cause

A spare ID's will need not have been filled on every disk, so zeros there pass for a sector that was never written.

## Fix

To count zeros as damage is what was done before [T301](T301.md), and lost guests were then missing with no damage at all.
Left to try: the holder fills every slot on each disk before it writes a head there, and says so in that head. An heir would have to carry that on for each disk and item.

## Cost

None yet.
