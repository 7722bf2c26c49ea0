# X1. A change of the timers loses to a host that has just joined

- **Status:** fixed
- **Rank:** 4
- **Test:** `Retiming.OutranksAHostThatAsksForALongerSpanAtThatMoment` in `tools/sim/stories/retiming_test.cc`
- **Found by:** `Retiming.ReturnsOnceEveryHostHasItsNewSpan`, which failed with 9 seeds of 40

## How it showed

The command failed with "another command has set other timers", though there was none. The timers stayed as they were.

## Cause

A host whose watchdog needs a longer span proposes that a second after it joins. If it had not heard of the command, its proposal repeated the old timers, and a random number chose between the two.

## Fix

An operator's setting is numbered 16 steps ahead.
