# T205. On slow arrays, reading the cordons makes `who` time out

- **Status:** fixed
- **Rank:** 4
- **Test:** `Cordons.LeaveSlowDisksTimeToSayWhoHoldsALease` in `tools/sim/stories/cordons_test.cc`
- **Found by:** a check of the promises on real processes

## How it showed

With every array at 1.9 s, 2 of 12 statuses of one lease failed after 14 s. In the simulator, 43 to 57 of 100 did at 2.2 s. Up to 14 still do.

## Cause

Each status first asked for the 64 sectors of cordons, which fill a slow disk's window for a round trip.

## Fix

On slow disks, a status that names leases does not read them, and a whole one reads them last.

## Cost

Such a status may then mark other hosts' cordons as they were when last read. A host still hears of its own as before.
