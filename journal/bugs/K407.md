# K407. With five disks, `can-stop` says yes though a host loses its majority

- **Status:** fixed
- **Rank:** 3
- **Test:** `DiskLoss.AddsWhatAHostLacksToTheDisksThatCannotVote` in `src/cli/status/status_view_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

One host lacked disk 1, and disk 0 was stale. `can-stop 2` agreed, and that host was then granted nothing for 36 s.

## Cause

It counted the disks that a host lacks apart from those that cannot vote.

## Fix

It counts both together, for each host.

## Cost

None.
