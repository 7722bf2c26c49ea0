# T422. Damaged receipts in a spare ID's will list a stopped guest as lost

- **Status:** open
- **Rank:** 3
- **Test:** `SpareWill.ListsNoStoppedGuestWhoseReceiptsAreDamaged` in `tools/sim/open_bugs/spare_wills_test.cc`
- **Found by:** a second reader of [T301](T301.md)'s fix
- **Known issue:** If a host on a spare ID dies, and one sector is later damaged on two disks, `tenure lost` can list a guest of its that has since run and been stopped. `tenure-ha` then starts it. Stop it again.

## How it showed

A guest's receipt was on A and B, and both copies were damaged. The guest was listed again. On an ID that is not spare, it is left out.

## Cause

A spare ID's will need not have been filled, so damage there passes for a sector that was never written.

## Options

Fill what a disk missed, and say in the will's head which disks are filled. That would close [T423](T423.md) too.
