# T54. `disk repair` asks for no `--vacated` if only a filter tells of a holder on the old array

- **Status:** fixed
- **Rank:** 2
- **Test:** `NewAddress.IsRefusedWhileTheHoldersBeforeAMaintenanceMayWriteToTheOldArray`, `NewAddress.IsRefusedByAHostThatTrustsItsDisksBlind` in `tools/sim/stories/maintenance_test.cc`
- **Found by:** tests of the operator's tools

## How it showed

An array stalled with a dead holder's write in it. After `maintain --without 2`, a repair on a LUN of another array was accepted, and the lease was granted. The old write landed after the new holder's first.

## Cause

The repair went by the list of leases that status shows. That has no lease that is known only by a filter, and leaves out an earlier holder's writes once the lease is held again.

## Fix

The repair asks the directory whether anybody's writes may land on that disk: a holder's, an earlier holder's, or those of a filter whose leases are not listed.
A host that trusts its disks blind, or cannot read some record, cannot rule that out either.

## Cost

A host that started while the disk was blank nearly always needs `--vacated`, even with no lease in the cluster.
