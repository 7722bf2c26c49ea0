# K634. A guest that is still listed from an earlier death delays the next restart by 10 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `Fleet.WhatIsLeftOfAnEarlierDeathDelaysNoRestart`, `Placer.AnEstateThatIsBackAfterAFailedStartIsNoNewDeath` in `src/ha/fleet_test.cc`
- **Found by:** a tester who replayed other products' bug reports, and wrote none of the code

## How it showed

Of three hosts, one had died and come back, and one of its guests had no room. The next death's guest ran after 21 s, and not 12.

## Cause

An outage was told by counting estates, however old. In an outage, hosts wait 10 s for a guest's own host to join.

## Fix

Only estates that came with gaps of at most 10 s count together. A failed start makes none new, and does not begin the wait again.

## Cost

None. The guest now runs after 12.0 s.
