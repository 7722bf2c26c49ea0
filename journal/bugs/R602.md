# R602. If every daemon restarts on starved arrays with one away, nothing is granted

- **Status:** open
- **Rank:** 4
- **Test:** `StarvedRestarts.StopGrantsForUnderTwoMinutes` in `tools/sim/open_bugs/starved_restarts_test.cc`
- **Found by:** a developer, while tracing [R600](R600.md)
- **Known issue:** If every daemon restarts at once while one array is away and the others are near the limits for slow disks, no lease may be granted until the arrays recover. Restart daemons one at a time.

## How it showed

`starved/100` grants nothing from its daemons' restart until its trouble ends, two minutes later. No target of that row looks there.
In the story, with 100 hosts and no load, a request was still not granted after 10 minutes, on each of four seeds.

## Cause

No daemon is left to vouch for the disks, so each must audit them blind. That takes the table twice, and then every ring. All hosts do so at once, 32 sectors or so in each round trip of over 2 s.
In the trace, the host that asked was still at those reads after 7 minutes, and ended with no disk trusted. It is the same without check-ins, so the probation is not the cause. The audit shares its window with the watch for deaths, voters and vouchers, and gets about 5 sectors a second. One read of the table took 98 s.

## Fix

None was tried. Only the first few hosts could audit, and the rest wait for their vouchers, as in a crowd that boots. [O7](O7.md) wants the same.

## Cost

None so far.
