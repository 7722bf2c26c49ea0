# H42. A witness that runs 0.2.0 does not hold up a lone verdict

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_it_can_be_killed_and_run_again_and_generations_still_rise`, `test_every_program_says_what_to_run_and_writes_nothing` in `tests/test_upgrade.py`; `SecondFormat.IsNotUpgradedWhileAHostRenewsInAnySlot` in `tools/sim/stories/upgrade_test.cc`
- **Found by:** the work on H33

## How it showed

In [H21](H21.md)'s story, the third host's pulses were cut down to the fields of 0.2.0. The rival was granted the lease while the holder ran.

## Cause

Such a pulse is the same whether or not its writer sees the holder renew. A judge that runs 0.2.0 also asks no witness, and that release cannot be changed.

## Fix

[Disk format 3](../disk-format-3.md), which no earlier release can use, and whose upgrade outlasts every old host. All code for a mixed fleet is gone.

## Attempts

The verdict was left to any peer of 0.2.0 that uses two of the holder's disks. A dead host's leases then never moved if that peer did not watch it, or could not read a slot: [H33](H33.md).

## Cost

The upgrade stops the cluster once, for about a minute.
