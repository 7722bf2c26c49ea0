# K776. `tenure capacity` misses parked guests whose mark has lapsed

- **Status:** fixed
- **Rank:** 3
- **Test:** `Marks.HostsThatBootWhileItsOwnRunsDoNotLetItsDeathStartIt`, `Marks.TwoThirdsThatBootAfterItsDeathAreEnough` in `tools/sim/stories/marks_test.cc`
- **Found by:** a tester of 0.5.0

## How it showed

A guest was parked on a host that stayed up while the others rebooted. `tenure capacity` took it to stay down. Its host died, and it started, in the room of a guest that was to come back.

## Cause

Boots were counted from the mark's date, but only once the guest was lost. So a death could start a parked guest, against the manual.

## Fix

Only the hosts that have joined since the guest's own was last heard count. So no death starts it, and the forecast is right for every loss. To teach the forecast the old rule would have kept the broken promise. Exactly two thirds are now enough, as the manual says.

## Cost

A guest whose host goes down after a rolling reboot of the others waits for that host, or for `tenure unpark`.
