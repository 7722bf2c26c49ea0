# R930. A disk that has caught up is marked stale again for the same loss

- **Status:** fixed
- **Rank:** 4
- **Test:** `Healing.IsNotUndoneByASpareSlotThatShowsTheOldLoss` in `tools/sim/stories/healing_test.cc`
- **Found by:** the soak, at 800 real hosts

## How it showed

A restored disk had just caught up. One host then rode out a cut, and logged for the second time that the disk had lost writes. The fleet was a disk short for four more minutes.

## Cause

The host had found the loss in its record. Its pulses had covered their first two slots before reading them back, so it still expected a spare slot to hold what it wrote there before the restore.
A spare slot is read back only when errors bring it into use, which may be days later.

## Fix

While a disk is stale, a host forgets what its unused slots acknowledged on earlier connections.

## Cost

None. A further loss while the disk is stale raises no new mark anyway.
