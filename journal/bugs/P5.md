# P5. With one array down, a restart of a second stops all grants for a fence time

- **Status:** open
- **Rank:** 4
- **Test:** `test_grants_go_on_when_a_second_array_restarts`, `test_a_failover_is_on_time_when_a_second_array_restarts` in `tests/test_late_failovers.py`
- **Known issue:** While one of three arrays is down, a restart of another, or an I/O error from it, stops grants for 46 s and can double a failover. Put off work on the other arrays until the lost one is back or replaced.

## How it showed

Array 0 is down, a host dies, and 42 s later array 1 restarts intact in 0.5 s. On real processes at `1df6dfe`, no lease was granted for 46.3 s, and the failover took 88.8 s.

## Cause

An intact array cannot be told from one that came back old, unless a majority of the others can be read. So a new connection votes only after a blind wait, and counts for a verdict only once it is a fence time old.

## Attempts

None. A setting by which the operator says that arrays never forget would skip both waits, and give up the promises for one that does.

## Cost

None so far.
