# R521. With no WWIDs, a maintenance takes retired LUNs that were replaced behind the same address

- **Status:** open
- **Rank:** 2
- **Test:** `RetiredLuns.GetNoMaintenanceThoughTheyHaveNoWwids` in `tools/sim/open_bugs/retired_luns_test.cc`; `RestoredBackups.NeedTheOperatorsWordIfDisksWithNoWwidsHaveMoved` in `tools/sim/stories/restored_backups_test.cc`
- **Found by:** the work on K431
- **Known issue:** With `--allow-no-wwid`, `tenure maintain` accepts a list in which most disks are retired LUNs, if each was replaced behind an unchanged address and device, such as an NBD port. Hosts with that list can then run beside those with the right one. Unmap or zero each LUN that you retire.

## How it showed

Two of three disks were replaced. A maintenance was given the two old LUNs and the third disk, and opened them as a new revision.

## Cause

They have the same bytes as the new LUNs would after a restore to before their repairs, and no name. The runbook's maintenance must accept those.

## Fix

In part. Such a disk is now taken only on evidence. That is its WWID, or else that every repair of its place was at the address and on the device where the daemon had used the old disk. Then no LUN was retired.
With neither, as after a move or a repair by release 0.4.0, the maintenance is refused, and names `--restored`.

Demanding that word always would break the released runbook's restore of disks that were only blanked, which was [K431](K431.md). The brief does not forbid that cost, so it is left to try.

The open story replaces each LUN behind an unchanged address and device, and later puts the old one back there. As in [L25](L25.md), every machine then reads just what it would in K431.

## Cost

Such a restore needs the option if the disks have moved. Release 0.4.0 refused it outright.
