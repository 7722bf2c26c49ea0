# H20. A host with nothing but snapshots of LUNs grants leases that others hold

- **Status:** fixed
- **Rank:** 2
- **Test:** `NamedLuns.AHostWithNothingButSnapshotsGrantsNothing`, `NamedLuns.AHostThatBootsOnSnapshotsDoesNotJoin` in `tools/sim/stories/named_luns_test.cc`; `BlockPaths.OnlyALunWithAUniqueNameHasAWwid` in `src/platform/disks/block_paths_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

It is part of [G6b](G6b.md). In the simulator, a host that is shown snapshots of all three disks is granted a lease that another holds.

## Cause

A snapshot has its LUN's header, and no sector tells the two apart.

## Fix

An array gives each snapshot a WWID of its own. `format`, `maintain` and `disk repair` now write the LUN's into the header, and a host does not use a disk whose WWID differs. Status and `tenure doctor` name the remedy.
That also ends [G6h](G6h.md) on such LUNs. It has been tested in the simulator and against a made-up sysfs, and not on a real array.

Files, NBD exports and logical volumes have no WWID, and a header from 0.2.0 names none until the next `tenure maintain`. Those stay in G6b. Hosts do not add it themselves: if two were told different
WWIDs for one disk, one would lose all its disks while it ran.

## Cost

The header has one more field, which 0.2.0 ignores, and drops if it mends a header. A disk that is restored or moved to a new LUN must now be zeroed and repaired, or all must have `tenure maintain`.
