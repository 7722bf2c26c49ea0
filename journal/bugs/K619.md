# K619. Under overload, a wait of 5 s was answered after two minutes

- **Status:** fixed
- **Rank:** 3
- **Test:** `KeptWaits.OfAWriter`, `KeptWaits.OfACallForAllOrNone` in `tools/sim/stories/kept_waits_test.cc`; `OverloadedCache.GoesOnGrantingWhileMostRequestsGiveUp` in `tools/sim/stories/large_formats_test.cc`
- **Found by:** a stress test of 0.4.1, by somebody who wrote none of the code

## How it showed

With the cache, 24 real hosts asked for 120 leases a second on arrays of 750 IOPS. The slowest answer took 93 s, and 4,527 of 8,105 came over 30 s after their wait. The table did the same on narrower arrays.

## Cause

A request finished the attempt that was under way as its wait ended, for as long as the disks answered. Each cause of delay that had been met had its own limit, and plain slowness had none. The simulator excused any lateness on slow disks.

## Fix

Every call has [one time at which it gives up](../kept-waits.md), which all its steps share. In the same run the slowest answer takes 14 s. With a cache, only a few claims are under way on slow disks, or hardly any would finish by then.
The simulator now fails any call that is 30 s late, however slow the disks.

## Cost

Requests that would have been granted late are refused: that run grants 3,177 leases, where it granted 8,365 by going on for a minute more.
