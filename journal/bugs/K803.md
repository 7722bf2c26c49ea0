# K803. Two nodes can reset each other

- **Status:** fixed
- **Rank:** 4
- **Test:** `CertainFences.OfEachOtherResetOnlyOneHost` in `tools/sim/stories/certain_fences_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

Two agents fenced each other a second apart, and both nodes were reset in 8 runs of 8.

## Cause

A host posted its own order as soon as it had taken the one ahead.

## Fix

A host that is under an order gives none. The marks hold one order, so of two that are given at once only one stands. The manual's random delay is gone.
