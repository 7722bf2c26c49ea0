# L9. A writer that waits for a live host's drain keeps readers out for the whole outage

- **Status:** fixed
- **Rank:** 3
- **Test:** `DrainWaiters.AWriterThatWaitsForALiveHostsDrainLetsAReaderPass` in `tools/sim/stories/drain_waiters_test.cc`
- **Found by:** the history does not say

## How it showed

An unmapped holder ended while array C was stalled, and an unmapped writer was in line. A reader that needed only A timed out
after ten minutes.

## Cause

A bid left the line when it had to wait for a dead host's drain, but not for a live host's.

## Fix

It leaves the line for both. The test failed without the fix.

## Cost

Such a writer loses its place to those that need no drain. It keeps its ticket.
