# K20. One paused or far array slows every acquire

- **Status:** fixed
- **Rank:** 4
- **Test:** `Laggards.APausedArrayCostsNoWaitAfterTwoSeconds`, `FarArray.CostsNoRoundTripOnceADeadHostHasItsVerdict` in `tools/sim/stories/laggards_test.cc`
- **Found by:** the history does not say

## How it showed

After one array paused, each host's first acquire or handover waited 1.5 s. With one array 40 ms away, every acquire took 80 ms, and not 1.3.

## Cause

A ballot writes to and reads from every disk that has lately kept up, as the defence of [P1](P1.md). [O11](O11.md) shows that the first wait cannot go while that defence works this way.

## Fix

Ballots pass over such a disk while every host's pulse says that it uses the others. [The decision](../laggards.md) has the rule and its costs. A request in the first 2 s of a silence still waits, which is O11.
