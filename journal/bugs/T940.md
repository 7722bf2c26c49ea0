# T940. A maintenance ignores the longer timers that its machine has noted

- **Status:** fixed
- **Rank:** 2
- **Test:** `LongerTimers.AreAwaitedByAMaintenanceIfTheyWereSetWhileHostsRan`, `LongerTimers.AreAwaitedByAMaintenanceIfAnEarlierOneSetThem` in `tools/sim/stories/longer_timers_test.cc`
- **Found by:** a tester of the fix of [T800](T800.md), who wrote none of the code

## How it showed

Every disk went back to before the timers became `patient`, while the holder was cut off. `tenure maintain` on its peer waited 24 s, and that peer then held the lease too, for 40 s.

## Cause

Only the daemon looked at the noted timers.

## Fix

A maintenance also outlasts the timers of the newest revision that its machine has seen, and the last setting that it has noted.

## Cost

None.
