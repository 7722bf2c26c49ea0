# N9. Status calls a host gone that has joined again

- **Status:** fixed
- **Rank:** 3
- **Test:** `Status.CallsNoHostGoneThatHasJoinedAgainWithARecordThatCannotBeRead` in `tools/sim/stories/status_test.cc`
- **Found by:** the seeds

## How it showed

In seed 20179, a status said that host 1 was gone, 10 s after it had joined again with the same name and ID.

## Cause

The asking host got errors from that ID's record. Its status said so as its problem, but still listed the last record that it had seen, which was of the earlier epoch.

## Fix

Such a status lists a host as dead or left only if it has just read that record from enough disks.

The test fails with the fix undone, which is the mutation `unread-record-is-not-gone`.

## Cost

None.
