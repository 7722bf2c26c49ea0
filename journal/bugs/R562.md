# R562. In a fleet on the slowest arrays, one of two reports at once can fail

- **Status:** open
- **Rank:** 4
- **Test:** `SlowestReports.AreGivenToTwoHostsThatAskAtOnce` in `tools/sim/open_bugs/slowest_reports_test.cc`
- **Found by:** the work on T501
- **Known issue:** While every array takes nearly 2 s for a request, `status`, `who` and `leader` now and then fail as unavailable during a takeover, or if over 16 hosts run and two ask at once. Ask again.

## How it showed

It is the rest of [T501](T501.md). The test has two of 20 hosts ask at once.

## Cause

Such a report is not urgent, so its waits can add up to its 14 s. If every host's were, they could hold up pulses and takeovers.

## Fix

None was built beyond T501's. What is left to try for [T89](T89.md) would end this too.
