# M5. A host that cannot vote still claims, and keeps everybody out

- **Status:** fixed
- **Rank:** 3
- **Test:** `HostThatCannotVote.MakesNoClaim`, `HostThatCannotVote.WithdrawsAClaimThatItHadMade`, `HostThatCannotVote.LeavesItsPlaceInLine` in `tools/sim/stories/lame_ballots_test.cc`
- **Found by:** the history does not say

## How it showed

A host was cut from C, and B restarted every 8 s. It asked for a free lease, and a healthy host was then not granted it in ten
minutes.

## Cause

Writes count on a disk that is not trusted yet, and reads do not. So the claim was written, and its read waited without limit.

## Fix

A host claims, or stands in line, only while a majority is trusted and answers. If it loses that for 2 s and can still write, it
withdraws every claim and place in line, and starts those bids again. The tests failed without the fix.

## Cost

A claim's write no longer overlaps the wait for trust, which adds one write's time to it.
