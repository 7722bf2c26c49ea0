# M9. The checker reports a breach of promise 5 that did not happen

- **Status:** fixed
- **Rank:** 5
- **Test:** `Majority.PassesAWriteThatWaitedInAStallBeforeWritesWereCut`, `Majority.CatchesEveryOtherGrantInFaultsThatOverlap` in `tools/judge/checks/checker_test.cc`; `test_a_claim_that_waited_in_a_stall_is_no_breach_when_writes_are_then_cut` in `tests/test_simulator.py`
- **Found by:** the history does not say

## How it showed

A claim waits in a stall of every disk. The host's writes are then cut, and the stall ends. The claim lands on all three disks and reads pass, so the grant is right. `tenure-sim run` reported a breach.

## Cause

The checker joined any faults that overlap into one outage. But a cut of writes stops only those that have yet to reach the array.

## Fix

A cut of writes no longer extends an outage for a call whose write can already have been in a stall. Every other pair of faults is joined as before, which the second test pins.
The last test was seen to fail without the fix.

## Cost

A history's `fault` record gains `only`. One that lacks it is judged as before.
