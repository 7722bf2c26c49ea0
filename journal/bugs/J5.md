# J5. A host that has waited for its ID leaps to the wall clock in a running cluster

- **Status:** fixed
- **Rank:** 3
- **Test:** `WallClocks.MoveNothingAfterALongWaitForAnId` in `tools/sim/stories/wall_clocks_test.cc`
- **Found by:** tests of H19's fix

## How it showed

With one disk down, a host rebooted with a fixed ID and a wrong date. It moved the generation clock on by 51 days. For up to 10 s its refusals then said that a running holder had been silent that long,
and such a host is passed over as a witness. A right date does the same in a cluster that has run for an hour, as the floor gains on the clock.

## Cause

While it waited, it read only its own ID's pulses. So every other host looked silent.

## Fix

It reads the pulses of the hosts that it takes for silent before it leaps.

## Cost

One more read in such a join. [K117](K117.md) is about a host that joins during the wait.
