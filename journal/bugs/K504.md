# K504. A 3 s pause during a takeover lets a 29.7 s stall reset every survivor

- **Status:** fixed
- **Rank:** 4
- **Test:** `KeptMargins.APauseDuringATakeoverCostsNoneOfAStall` in `tools/sim/stories/kept_margins_test.cc`
- **Found by:** a tester of fencing, who wrote none of the code

## How it showed

At `462efb08`, in 5 runs of 7.

## Cause

During a takeover one slow answer made a disk slow, and hosts then renewed every 5 s with no longer span.

## Fix

[N6](N6.md)'s: pulses get only as much rarer as the span has grown. The reproducer passes with it. [Z1](Z1.md) is what is left, while an array is away.

## Cost

None more.
