# E1. A drain check that gives way counts the ends of an array's stalls as work

- **Status:** fixed
- **Rank:** 1
- **Test:** `DrainCheck.ThatRestsCountsNoStallThatBeganInItsPause` in `src/protocol/io/drain_check_test.cc`
- **Found by:** [L13](L13.md)'s story, under other seeds

## How it showed

An array worked for 40 ms in every 1.84 s. In 4 of 120 seeds, a dead host's lease moved too soon: in the one traced, when the array had worked since the verdict for 1.8 s of the 2 s for which it may hold a write back.
No write was held in those runs, so none landed late.

## Cause

L13's fix knew a stall only by a round of over 0.5 s. But a stall can begin in the rest between two rounds, so that the next meets only its end. Rounds of 74, 254 and 434 ms each ended a stall of 1.8 s.
They all counted, and so did 0.25 s of each rest. If the stalls keep step with the rests, every round is like that.

## Fix

A round is judged by the silence that it ends, from the answer before to its own. And a pause of over 0.5 s counts for nothing, as one stall can fill it.

## Cost

On a disk that takes over 10 ms, a round after a long pause is followed at once. A check that gives way earns nothing while it rests.
