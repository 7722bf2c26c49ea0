# H9. A disk stays stale for a fence time after a late admission

- **Status:** fixed
- **Rank:** 4
- **Test:** `Admission.ThatIsLateDoesNotPutOffTheDisksRecovery` in `tools/sim/stories/late_admission_test.cc`
- **Found by:** the tests on real processes

## How it showed

`test_status_follows_a_disk_from_lost_to_repaired` once ran out of time. That run was not traced, but this cause fits it, and the story failed before the fix.

## Cause

The fix of [H4](H4.md) began the connection's age again at the admission, and the wait to lift the stale mark went by that age too.

## Fix

Only verdicts and blind trust count from the admission. Lifting the mark admits the disk itself, so it never needed that.

## Cost

None.
