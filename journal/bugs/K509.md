# K509. On slow arrays, a hang of 9.8 s resets a host

- **Status:** fixed
- **Rank:** 4
- **Test:** `KeptMargins.SlowArraysCostNoneOfAHang` in `tools/sim/stories/kept_margins_test.cc`
- **Found by:** a tester of other testers' leads, who wrote none of the code

## How it showed

At `462efb08`, on arrays of 0.7 s, the device's timer was under 10 s for 28% of the time.

## Cause

With renewals 5 s apart and no longer span, three timeouts of 11 s did not fit before the deadline.

## Fix

[N6](N6.md)'s: pulses get only as much rarer as the span has grown. With it the reproducer never finds the timer under 10.5 s. [Z1](Z1.md) is what is left, while an array is away.

## Cost

None more.
