# R503. `can-stop` does not see a path that is slow only for another host

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_path_that_is_too_slow_for_another_host_is_noticed` in `tests/test_can_stop.py`
- **Found by:** the work on K406
- **Known issue:** `tenure disk can-stop` can say yes although one host's own path to another array is too slow for the timers, and that host may then be reset. Look at every host's disk latency first.

## How it showed

One host's path to disk 0 took longer than the timers allow. There `can-stop 1` said no, and on another host yes.

## Cause

A pulse says which disks its host lacks, but not how slow the rest are.

## Fix

Left to try: a set of slow disks in the pulse, and in each host's status.

## Cost

None.
