# K427. On a coarse watchdog, the reset can come 12 s before the expiry, with no notice

- **Status:** fixed
- **Rank:** 3
- **Test:** `KeptMargins.ACoarseChipResetsNoHostBeforeItsExpiry` in `tools/sim/stories/kept_margins_test.cc`
- **Found by:** a tester of fencing, who wrote none of the code

## How it showed

A host with an iTCO-like device joined while an array was down, or under `--fence`. It said that it had 33 s left, and was reset after 21 s. Its `--notice` job was never warned.

## Cause

Such a device fires two timeouts before the deadline. The expiry allowed for that only once the fence time had grown.

## Fix

A host's expiry is never later than its device can fire. Its pulses still state the whole span.

## Cost

None. Status and `time_left` show the shorter expiry.
