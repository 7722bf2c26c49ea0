# P10. A timeout can name a holder that had released before the call

- **Status:** fixed
- **Rank:** 3
- **Test:** `Answers.ATimeoutNamesNoHolderThatHadReleasedBeforeTheCall` in `tools/sim/stories/answers_test.cc`
- **Found by:** the history does not say

## How it showed

Twice in 229,394 refusals, a wait ended with "held by" a generation whose release had returned before the call began.

## Cause

Once the holder that it waits for has gone, a bid looks for the next among the records that its host has seen, however old. A wait
that ended before the next poll named that host.

## Fix

A bid knows which records it has read from a majority since it began. A refusal that rests on any other is confirmed by a fresh
read, and otherwise names the true holder, or none. The test failed without the fix.

## Cost

Such a call ends one read later, and at most 3 s.
