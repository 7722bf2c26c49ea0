# T648. After the timers are lengthened past ten minutes, no death shows in `tenure_dead_host`

- **Status:** fixed
- **Rank:** 3
- **Test:** `DeadHosts.AreNamedForTenMinutesAfterTheirOwnFenceTime` in `src/monitor/deaths_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

After `timers set --ride-out 620`, a host died and had its verdict, and no alert fired.

## Cause

The metric's ten minutes counted from the fence time in the header.

## Fix

They count from the dead host's own.

## Cost

None.
