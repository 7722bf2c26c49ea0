# O6. A large read starts again after each error, so hosts are slow to join

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_second_of_errors_each_minute_does_not_double_a_join` in `tests/test_late_joins.py`; `test_hosts_join_though_errors_break_into_their_long_reads` in `tests/slow/test_crowded_arrays.py`
- **Known issue:** On arrays that take over 1 s for a request and also fail now and then, a host can need many minutes to join. Mend the arrays before you restart hosts.

## How it showed

500 simulated hosts boot while two arrays take 0.4 to 0.8 s and fail every 15 s. At `f5355df` none had tried a claim after 130 s.

## Cause

`Link::read` drops every part of a read when one fails, and a joiner's audit is 3,241 sectors at 800 hosts.

## Attempts

Since `0541cdf` that case passes: 496 and 500 hosts join in 100 s on seeds 1 and 2. But the cause is still there, and shows on slower arrays.
At 1.3 s, one host joins in 104 s, and in 447 s if two arrays fail for 1 s in every minute. What is left is to keep the parts, and ask again for the rest on the same connection.

## Cost

None so far.
