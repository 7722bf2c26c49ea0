# H10. A disk is shown as degraded for a write that was lost long ago

- **Status:** fixed
- **Rank:** 5
- **Test:** `ShortOfADisk.AClaimsLostWriteDoesNotLeaveTheDiskDegraded` in `tools/sim/stories/short_of_a_disk_test.cc`
- **Found by:** the seeds

## How it showed

In seeds 10726 and 11172, a disk that was well again was still shown with a failed write to a nonce. The story failed before the fix.

## Cause

Nothing writes that sector again, so the failure is forgotten after a fence time. That counted from when the host gave the write up.

## Fix

It counts from when the write was sent.

## Cost

None.
