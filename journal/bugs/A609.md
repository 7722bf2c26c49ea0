# A609. With one array down, a host that has parked a guest cannot leave

- **Status:** fixed
- **Rank:** 3
- **Test:** `Parking.ItsHostCanLeaveWhileItsArrayIsDownAndTheNextStartWaitsForThat` in `tools/sim/stories/parking_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

`tenure park --all` succeeded while the guest's array was down. `tenure leave` and the unit's stop then never did, so the runbook's maintenance without that array could not begin.

## Cause

A parked lease counted as held until its own host had drained its disks. Any other ended holder's counts only while that host can still send its writes.

## Fix

A parked lease goes by the same rule. Its entry keeps its image disks, so whoever takes it over drains them.
