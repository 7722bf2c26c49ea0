# L13. A drain check that gives way counts an array's stalls as work

- **Status:** fixed
- **Rank:** 1
- **Test:** `Drains.ACheckThatRestsBetweenItsRoundsCountsNoStall` in `tools/sim/stories/drains_test.cc`
- **Found by:** [T32](T32.md)'s test, which passed when it could not

## How it showed

An array worked for 40 ms in every 1.84 s. A dead host's lease moved 31 s after the verdict, when the array had worked for 0.7 s of the 2 s for which it may hold a write back.
No write was held in that run, so none landed late. The story grants too soon on 2 of its 20 seeds without the fix.

## Cause

It is [G1](G1.md) by another way. A round is known to have met a stall only by a quick neighbour, so the next follows a slow one at once. But a bystander's check was giving way to the takeover, and
rested 3.5 s between rounds. Each then met a stall and had no quick neighbour, so their lengths counted towards `drain`. It posted its check for everybody.

## Fix

A slow round that came after a pause is followed at once by one probe, even in a rest or a lull. That arrives while the array works, and marks the slow round as a stall.
Stalls of under 0.5 s still count, as the manual says.

## Cost

One more probe for each rest of such a check. On an array that serves hosts by turns, a lone probe can make a round look stalled that was only long, which lengthens the check.
