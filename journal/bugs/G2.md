# G2. On arrays that take 0.2 s, one death holds up the whole fleet's starts and migrations

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_one_death_on_slow_but_idle_arrays_holds_up_no_start_or_migration` in `tests/slow/test_crowded_arrays.py`; `IoQueueTest.NothingGivesWayOnceAPauseHasShownThatTheDiskHasNoQueue` in `src/protocol/io/io_queue_test.cc`
- **Found by:** the history does not say

## How it showed

400 simulated hosts on arrays that take 0.2 s and are nearly idle. One dies. At `1df6dfe` new names waited up to 23.1 s and handovers 18.5 s, where a guest's start waits 6 s.
At `f5355df` those were 29 to 32 s and 21 to 23 s.

## Cause

Other work gave way to a takeover when a disk's latency was over 150 ms, whether or not it had a queue. Only a handover's presenter hurried, so the giver's offer gave way too.

## Fix

The first 1.5 s of giving way are a test. If the disk's delay stays within a factor of two, from before the pause until after it, and under 1.2 s, then it has no queue, and work goes on.
A disk that was prompt in the last 15 s has one. The giver's offer is urgent. In a shorter form of the test, the slowest start took 3.6 s, the slowest handover 2.3 s, and the failover 46.7 s.

An earlier trial of this seemed to fail `OverloadedStorm`, which then failed on half of all seeds: see [O12](O12.md).

## Cost

Starts still pause for 1.5 s. Idle arrays that take over 1.2 s, or whose delays vary more than twofold, cannot be told from crowded ones, and are given way to as before.
