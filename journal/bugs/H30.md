# H30. Beside a slow array, a reloaded fleet grants nothing for longer than it did

- **Status:** open
- **Rank:** 4
- **Test:** `SlowReloads.GrantAgainAsSoonAsTheLastReleaseDid` in `tools/sim/open_bugs/slow_reloads_test.cc`
- **Found by:** a tester of the core
- **Known issue:** If every daemon reloads while one array takes seconds for a request, no lease is granted for up to two minutes. Reload or upgrade a few hosts at a time, or take that array offline first.

## How it showed

With the table of 800 hosts and one array at 3 s a request, all three daemons were reloaded. The first grant took 107 s, and 70 s with 0.2.0, in one run each.
It is the rest of [T93](T93.md).

## Cause

Not traced.

## Fix

None yet.

## Cost

None.
