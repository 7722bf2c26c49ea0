# R521. With no WWIDs, a maintenance takes a list in which most disks are retired LUNs

- **Status:** open
- **Rank:** 2
- **Test:** `RetiredLuns.GetNoMaintenanceThoughTheyHaveNoWwids` in `tools/sim/open_bugs/retired_luns_test.cc`
- **Found by:** the work on K431
- **Known issue:** With `--allow-no-wwid`, or after repairs by release 0.4.0, `tenure maintain` accepts a list in which most disks have since been replaced. Hosts with that list can then run beside those with the right one. Unmap or zero each LUN that you retire.

## How it showed

Two of three disks were replaced. A maintenance was given the two old LUNs and the third disk, and opened them as a new revision.

## Cause

They have the same bytes as the new LUNs would after a restore to before their repairs, and no name. The runbook's maintenance must accept those.

## Fix

Release 0.4.0 refused both, which was [K431](K431.md): no command could then open the restored disks. Left to try: an option by which the operator says that they were restored.

## Cost

None.
