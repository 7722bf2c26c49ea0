# T899. `settle` succeeds for a rescue that nobody has taken

- **Status:** fixed
- **Rank:** 3
- **Test:** `Starts.ARescueThatNothingHasTakenIsNotSettled` in `tools/sim/stories/starts_test.cc`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

The manual's example settled a guest that still waited for its image. That wait failed, and the guest was neither running nor listed.

## Cause

Only a taker that had yet to hear of its grant held `settle` back.

## Fix

It waits up to 25 s for a taker, and is then refused.

## Cost

None.
