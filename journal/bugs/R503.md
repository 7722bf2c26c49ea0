# R503. `can-stop` does not see a path that is slow only for another host

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_path_that_is_too_slow_for_another_host_is_noticed` in `tests/test_can_stop.py`
- **Found by:** the work on K406

## How it showed

One host's path to disk 0 took longer than the timers allow. There `can-stop 1` said no, and on another host yes.

## Cause

A pulse said which disks its host lacks, but not which are slow.

## Fix

It says that too. A host of 0.4.0 names none.

## Cost

One byte of the pulse.
