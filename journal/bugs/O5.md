# O5. Within the limits for slow disks, a failover can be late or never come

- **Status:** open
- **Rank:** 4
- **Test:** `test_leases_move_while_one_array_is_down_and_a_slow_one_restarts_each_minute`, `test_leases_move_in_a_minute_on_arrays_with_the_least_capacity` in `tests/test_late_failovers.py`; `test_every_failover_on_failing_arrays_meets_its_target` in `tests/slow/test_sick_rows.py`; `VotedOut.LeasesMoveThoughASlowArrayRestartsEachMinute` in `tools/sim/stories/voted_out_test.cc`; `test_two_slow_arrays_delay_no_failover_whatever_the_draw` in `tests/test_overload.py`
- **Found by:** the history does not say
- **Known issue:** While one array is down and another is slow and restarts or fails about once a minute, a dead host's leases may not move until that ends. Rarer bouts of errors delay a failover by up to 15 s. Mend either array. To prevent it, vote a lost array out early, with `tenure disk remove`.

## How it showed

At `f5355df`, 65 of 80 random simulated runs within the manual's limits missed the promised failover. Three kinds were traced:

| Case | At `1df6dfe` |
| --- | --- |
| One array down, and another at 1.9 s that restarts once a minute | **Open.** No lease of 75 moves in 280 s, on two seeds. |
| 2 IOPS a host, one standby and no fault | Fixed by `0541cdf`: 38 and 44 s on two seeds, against 90 to 111 s |
| Bouts of errors on slow arrays | **Open.** [Five simulated runs](../results/sick-arrays.md) miss their targets, by up to 10 s. |

At `be8ad42e`, `FairArrays.LetNoOverloadDelayAFailover` moved only 17 of 20 leases in 55 s. It passed on 16 other seeds, and on its own after the next change. That run is not traced, but [R954](R954.md) later showed in the same way.

With only 100 hosts and 25 acquires a second, `one-away` under `fair` misses its 42.9 s on 25 seeds of 30, and on three the leases do not all move while the trouble lasts. It did as badly before R601.
In a trace with more load, the verdict came after 41 s, and the slow array, which fails every 15 s, took another 37 s to pass a drain check.

## Cause

In the first, a disk that has restarted is trusted blind only after a fence time and then a long read, and each restart begins that again: see [P5](P5.md).
In the third, a bout fails a step of the takeover, which then needs a drain check of its own.

## Attempts

None for the first. [The queue's journal](../io-queue.md) has those for the others.

## Once the disk is voted out

After [the vote](../following-steps.md), the failover of the first kind takes under 60 s. A vote needs the slow array to be trusted, so it may not end while the restarts go on. The delays from bouts of errors remain after it.

## Cost

None so far.
