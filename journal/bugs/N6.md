# N6. The soak resets hosts needlessly

- **Status:** fixed
- **Rank:** 4
- **Test:** `PulseCosts.ASlowSpellIsNoReasonToRideOutLessOfAStallOrAHang`, `PulseCosts.NorIsAWriteThatFailedDuringThatSpell`, `PulseCosts.FewHostsSurveyADiskThatSlowsDownJustAfterAnotherStalls` in `tools/sim/stories/pulse_costs_test.cc`
- **Found by:** the history does not say

## How it showed

The three full soaks at `34f2c2d` had 3, 7 and 6 resets that [the timers do not call for](../../docs/dev/soak.md#which-resets-are-called-for). [The one at `420ca7fa`](../results/soak.md#the-first-soaks-of-format-3) had 183, on an overloaded machine:

| The fault before it | Resets | When |
| --- | --- | --- |
| A stall, a cut, or a daemon that was frozen or dead | 146 | 28 to 30 s into it, so about 4 s early |
| A hang of the whole host, for under 10 s | 31 | As it ended |
| A cut from one disk, while another's repair took 96 s | 6 | About 30 s into the cut |

## Cause

A host that needed a slow disk renewed every 5 s at once, and for a minute after the spell. It lengthened its span only after three minutes. So a fault could begin 4 s further into the span, when the watchdog's timeout had shrunk too.
That fits the first two rows, of which two hosts' logs were read. The slow repair did not recur in the simulator.

The plan of seed 2 showed another there. One array stalled, and a second became slow within a second. Most hosts then surveyed every pulse on the slow one, and renewals waited 7 s behind that.

## Fix

Pulses get only as much rarer as the span has grown: see [the options](../span-before-pulses.md). No survey is made that would need a disk which takes over 50 ms. [Z1](Z1.md) is what remains.

## Cost

For the first three minutes on arrays of 2 IOPS a host, idle hosts use 78% of them, where they used under 70%: see [R802](R802.md).

## What is left

[Z1](Z1.md) has the soak's remaining resets, and the case in which pulses still thin before the span grows.
