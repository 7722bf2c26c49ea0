# A201. After `timers set` under a limit of less than 24 s, a plain maintenance is refused

- **Status:** fixed
- **Rank:** 4
- **Test:** `MaintainedTimers.StayThoughAClaimUnderThemWouldPassTheLimit` in `tools/sim/stories/maintained_timers_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

On a cluster with `--fence 20`, `timers set --ride-out 8` succeeded. With every host stopped, `maintain` then asked for shorter timers, though it had been given none.

## Cause

A maintenance made the timers that were set the header's. There they also give each claim 24 s, which was over the limit.

## Fix

Such timers stay a setting in the new revision's marks, and the header keeps its own.
