# P11. A failover is up to 4 s late if the verdict's giver cannot reach the image's array

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_failover_is_on_time_when_each_host_lacks_one_array` in `tests/test_late_failovers.py`; `BystanderThatLacksADisk.DelaysNoFailover` in `tools/sim/stories/wiped_drains_test.cc`
- **Found by:** the promise check, and again by tests of the core

## How it showed

Each of six real hosts was cut from one array, and all arrays were prompt. A dead host's leases moved after 50.5 s, and the manual promises 47 s.
In the simulator, 10 of 20 seeds took 48.5 to 48.9 s. All 20 are within 47 s now.

## Cause

The host that gives the verdict checks the drain. If it lacked the array, a waiter began its own check only when that one was overdue.

## Fix

A waiter checks at once each disk that some peer lacks: see [M1](M1.md). So now does every watcher of the dead host, when its own judging finds the verdict. Each check begins after
its host has seen the verdict, and is a full one, so no write of the dead host's can land after it.

Their posts then wiped each other out, so while any host lacks a disk, each reads its post back for 0.8 s, and mends it.
At first only the hosts that lacked one did. A test found that one bystander's lost path then made half of all failovers up to 2.5 s late, as the watchers wiped out the judge's post.

## Cost

While hosts lack different arrays, up to 63 watchers check each quick disk at once, until one has passed.
