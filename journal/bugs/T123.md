# T123. Polled reports on slow arrays crowd out acquires and failovers

- **Status:** fixed
- **Rank:** 3
- **Test:** `Status.ThatIsPolledOnSlowDisksLeavesRoomForAcquires` in `tools/sim/stories/status_test.cc`
- **Found by:** tests of T89's fix

## How it showed

With 5 calls of `who_holds` a second on arrays of 350 ms, acquires timed out, and a failover took 81 to 103 s, against 46 to 60 s before.

## Cause

[T89](T89.md)'s fix let every report keep its reads queued for 14 s, in the window that ballots use.

## Fix

Only one report at a time is given more than 3 s.

## Cost

On slow arrays, a report that overlaps a long one fails after 3 s, as all did in 0.2.0.
