# H1. An audit passes although it could not read a record

- **Status:** fixed
- **Rank:** 1
- **Test:** `Audit.IsNotCompletedByASectorThatCouldNotBeRead`, `Audit.IsNotCompletedByABadSector` in `tools/sim/stories/audits_test.cc`
- **Found by:** the history does not say

## How it showed

A grant was on A and B. B was restored, and the holder's record on A was bad or unreadable. A rival trusted B at once, and was granted the
lease. Both tests failed before the fix.

## Cause

An audit asked only whether every disk had answered, and a read goes round a bad sector.

## Fix

An audit passes a disk only if no other has a bad record, door, notice page or marks (`hosts/damage.cc`). Nobody mends a free ID's sectors,
so there a verdict stands in for the record, and the nonce for the doors.

## Cost

While another disk has such a sector, a new connection waits for it to be mended, for a voucher, or for blind trust.
