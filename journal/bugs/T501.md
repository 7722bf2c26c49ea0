# T501. On the slowest arrays, a status now and then gives no answer

- **Status:** fixed
- **Rank:** 4
- **Test:** `SlowReports.AreAlwaysGivenOnTheSlowestArrays` in `tools/sim/stories/slow_reports_test.cc`; `test_every_host_can_say_who_holds_a_lease_on_the_slowest_arrays` in `tests/slow/test_slowest_status.py`
- **Found by:** a check of the promises

## How it showed

With 12 real hosts and every array at 1.9 s, 2 of 120 answers had no leases. In one run with the cache on, 5 of 12 had none. None was wrong. At `462efb08`, without the cache, none of 192 failed. In the simulator, 3 of 1,000 do.

## Cause

A status may take 14 s, and needs 6.7 s there at best. The other times fit a wait of up to 3.5 s while all hosts hold back, and up to two round trips behind other reads. Those add up to the limit. The reads themselves were not traced.

## Fix

On slow disks a report is urgent, so it waits for neither. It is not while a takeover is announced ([W22](W22.md)), nor in a fleet of over 16 hosts if another has just asked too. That leaves [R562](R562.md).

## Cost

That host's ballots are urgent meanwhile too. In a large fleet a slow report takes two more small requests, to find out whether it is alone.
