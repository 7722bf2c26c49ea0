# K213. An interrupted maintenance takes a retired LUN back

- **Status:** fixed
- **Rank:** 2
- **Test:** `InterruptedMaintenance.TakesNoRetiredLunBack`, `InterruptedMaintenance.TakesNoWordOfADrainFromADiskThatMayBeRetired` in `tools/sim/stories/interrupted_maintenance_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A maintenance was killed as it rewrote the disks, and was run again with a list that had a replaced array's LUN. That became disk 2. A takeover then drained the wrong array, and four old writes landed after the grant.

## Cause

The marks know which disks were replaced, and the run had them only in memory once it had sealed the disks. [T3](T3.md)'s fix thus held only for a run that was not interrupted.

## Fix

A sealed label has a `Seal`: every place's copy number, the timer setting, the wills' size, and whether that disk was behind. It also takes the newest revision's number, timers and layout. Every run reads the labels again after sealing, and builds from those alone, so there is one path. The stories kill a run after each of its writes.

## Cost

81 spare bytes of the header. A run of 0.4.0 that is interrupted has left no seal, and is finished as before.
