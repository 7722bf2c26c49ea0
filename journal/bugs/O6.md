# O6. A large read starts again after each error, so hosts are slow to join

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_second_of_errors_each_minute_does_not_double_a_join` in `tests/test_late_joins.py`; `test_hosts_join_though_errors_break_into_their_long_reads` in `tests/slow/test_crowded_arrays.py`
- **Found by:** the history does not say

## How it showed

500 simulated hosts boot while two arrays take 0.4 to 0.8 s and fail every 15 s. At `f5355df` none had tried a claim after 130 s.

## Cause

`Link::read` drops every part of a read when one fails, and a joiner's audit is 3,241 sectors at 800 hosts.

## Fix

A read that has gone on for 2 s keeps its parts after an error, and asks again for the rest each second, until 10 s pass with no progress. All the parts are of one session, and were sent
after the read began, which is all that a proof needs: a large read was never atomic.

## Cost

A long read of a disk that has failed for good reports it up to 10 s later.
