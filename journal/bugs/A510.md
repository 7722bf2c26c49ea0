# A510. A short rollback can erase a will's last change if its host dies within 6 s

- **Status:** open
- **Rank:** 2
- **Test:** `UnripeWills.GiveNoOldDefinition` in `tools/sim/open_bugs/unripe_wills_test.cc`
- **Found by:** [A507](A507.md)'s fix
- **Known issue:** If a host that lacks one array dies within 6 s of changing a guest, and a second array silently loses just that change, a host that lacks the third can boot the old definition, or a stopped guest.

## How it showed

In A507's story, with the holder's death a second after the rollback.

## Cause

The change is confirmed before it is written again. It takes four faults: the writer lacks one disk, a second goes back by under 3 s with no broken connection, the writer dies, and the reader lacks the third. A reader with every disk is right.
The same holds for a receipt, and at any time for the receipt of a guest that has migrated, until its source has dropped the item.

## Fix

Not built: confirm a change only once it has ripened. While an array is down, each release, definition and rescue would then take 3 s longer, and libvirt's hook would wait as long at each change of a guest.
