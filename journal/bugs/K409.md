# K409. An interrupted maintenance undoes `timers set` and `disk gone`

- **Status:** fixed
- **Rank:** 3
- **Test:** `InterruptedMaintenance.KeepsTheTimersThatWereSet`, `InterruptedMaintenance.KeepsAnArrayGone`, `InterruptedMaintenance.KeepsTheSizeOfTheWills` in `tools/sim/stories/interrupted_maintenance_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

After Ctrl-C and a second run, the timers were the format's again, leases waited for an array that was gone, and `--hosts` halved the wills.

## Cause

As in [K213](K213.md).

## Fix

The seal keeps all three.

## Cost

None.
