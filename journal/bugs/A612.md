# A612. After `timers set` on a cluster with a fence time under 24 s, a plain maintenance is refused

- **Status:** open
- **Rank:** 4
- **Test:** `SetTimers.LetAPlainMaintenanceRun` in `tools/sim/open_bugs/after_maintenance_test.cc`
- **Found by:** a tester of 0.5.0, on real processes
- **Known issue:** If a cluster was formatted with `--fence` under 24 s and then given `tenure timers set`, `tenure maintain` says that those timers exceed the limit. Give it `--renew` and `--fence` as at the format.

## How it showed

`tenure format --renew 1 --fence 20`, and then `tenure timers set --ride-out 8`. With every host stopped, `tenure maintain` exited with 2.

## Cause

`timers set` holds this host's span against the limit. A maintenance makes the setting the header's, and then the span of a claim, which is at least 24 s for such timers.

## Left to try

Carry a setting that the header cannot take through the maintenance in the marks.
