# M4. A ballot's roll call never waits for a slow disk

- **Status:** fixed
- **Rank:** 3
- **Test:** `LameBallots.WaitForTheRollCallOfASlowDiskThatTheReadPassedOver` in `tools/sim/stories/lame_ballots_test.cc`
- **Found by:** the history does not say

## How it showed

C refused writes and served reads, and B took 0.9 s. An acquire never returned, and read the table over and over.

## Cause

The claim was on A and B, but the read went to the quick A and C. B had only that read's time to answer the roll call, and each
retry was a new call.

## Fix

The call also waits three round trips of the slowest holder that has yet to answer. The test failed without the fix.

## Cost

None
