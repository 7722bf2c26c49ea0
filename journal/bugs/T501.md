# T501. On the slowest arrays, a status now and then gives no answer

- **Status:** open
- **Rank:** 4
- **Test:** `SlowReports.AreAlwaysGivenOnTheSlowestArrays` in `tools/sim/open_bugs/slow_reports_test.cc`
- **Found by:** a check of the promises
- **Known issue:** While every array takes nearly 2 s a request, a status can say only that "the disks are too slow to be read in time". Ask again.

## How it showed

With 12 real hosts and every array at 1.9 s, 2 of 120 answers had no leases. In one run with the cache on, 5 of 12 had none. None was wrong. At `462efb08`, without the cache, none of 192 failed. In the simulator, 3 of 1,000 do.

## Cause

A status may take 14 s, and needs 6.7 s there at best. The other times fit a wait of up to 3.5 s while all hosts hold back, and up to two round trips behind other reads. Those add up to the limit. The reads themselves were not traced.
