# A509. With the cache, a daemon that returns late beside a stalled and a crowded array can be reset

- **Status:** open
- **Rank:** 4
- **Test:** `CrowdedCaches.LeaveRoomForEveryLateReturn` in `tools/sim/open_bugs/crowded_caches_test.cc`
- **Found by:** a run of the stories on other seeds
- **Known issue:** In a cluster of over 960 hosts, a daemon that is away for nearly all the time that a host rides out can be reset, if one array is down and another is overloaded.

## How it showed

[S200](S200.md)'s story reset its host on 2 seeds of 16 in 0.5.0, and on 4 since [A505](A505.md)'s fix. One array is stalled, another has 2.5 IOPS a host under an overload, and a daemon comes back after 29.8 s.

## Cause

The fleet does give way. But its pulses and their read-backs then take two thirds of the array, and the ballots that had begun take the rest. So the queue stays at 2 s, and the new daemon needs two round trips in 3 s.

## Fix

None yet. More time to recover after an outage would end it, as it would [Z1](Z1.md).
