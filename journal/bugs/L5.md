# L5. The daemon aborts if its host expires between two looks at the clock

- **Status:** fixed
- **Rank:** 1
- **Test:** `ExpiryBetweenLooks.DoesNotCrashTheDaemon` in `tools/sim/stories/expiry_between_looks_test.cc`
- **Found by:** the history does not say

## How it showed

A daemon that was frozen past its expiry, just as it was to send a pulse, aborted. So did the test, before the fix.

## Cause

`Pulses::keep_up` waited until there was a slot to write, and then asked for it again. The answer depends on the clock.

## Fix

It uses the answer that it tested.

## Cost

None.
