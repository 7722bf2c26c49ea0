# R561. With no WWIDs, a maintenance takes retired LUNs that have gone back to a backup

- **Status:** open
- **Rank:** 2
- **Test:** `RetiredLuns.GetNoMaintenanceThoughTheyHaveNoWwids` in `tools/sim/open_bugs/retired_luns_test.cc`
- **Found by:** the work on R521
- **Known issue:** With `--allow-no-wwid`, `tenure maintain` accepts a list in which most disks are retired LUNs, if one backup was restored onto those, and each had been replaced behind an unchanged address and device, such as an NBD port. Hosts with that list can then run beside those with the right one. Unmap each LUN that you retire.

## How it showed

It is the rest of [R521](R521.md), and has its first story. That copies both LUNs before either is replaced.

## Cause

Every machine reads just what it would if the backup had been restored onto the new LUNs, as in [L25](L25.md).

## Fix

R521's evidence was built, and leaves this.

A maintenance that always demands `--restored` of such disks was built too, and passes this test. But [K431](K431.md)'s reproducer then failed again: the runbook's plain maintenance was refused after a restore of disks that were only blanked.
It was dropped, as that restore is the ordinary one, and this bug takes a backup that is restored onto retired LUNs. The brief does not force that choice.
