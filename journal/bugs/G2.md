# G2. On arrays that take 0.2 s, one death holds up the whole fleet's starts and migrations

- **Status:** open
- **Rank:** 4
- **Test:** `test_one_death_on_slow_but_idle_arrays_holds_up_no_start_or_migration` in `tests/slow/test_crowded_arrays.py`
- **Known issue:** While arrays take over 0.15 s for a request, one host's death holds up every host's new acquires for up to 25 s, and pauses a migrating guest for up to 20 s. Start and migrate no guests during such a failover.

## How it showed

400 simulated hosts on arrays that take 0.2 s and are nearly idle. One dies. At `1df6dfe` new names waited up to 23.1 s and handovers 18.5 s, where a guest's start waits 6 s.
At `f5355df` those were 29 to 32 s and 21 to 23 s.

## Cause

By reading: other work gives way to a takeover when a disk's latency is over 150 ms, whether or not it has a queue. Only a handover's presenter hurries, so the giver's offer gives way too.

## Attempts

A trial stopped giving way once the fleet had done so for 2 s, if the disk's delay had stayed between 150 and 500 ms and within a quarter of its least.
The slowest start and handover then took 5.7 s, and the failover 46.5 s. But `OverloadedStorm.OtherAcquiresGiveWayToIt` failed under two of the four
queues, with none of its 20 requests granted, so it was not kept. What is left to try is a test for a queue that those arrays do not fool, and to hurry the giver's offer.

The sweep of crossed faults had three late grants in 8,625 runs, each after a death beside an array that took 0.3 s. They look like this bug.

## Cost

None so far.
