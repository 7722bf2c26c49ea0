# T800. A machine that has not heard of longer timers waits too little on disks from before them

- **Status:** fixed
- **Rank:** 2
- **Test:** `LongerTimers.AreAwaitedByAMachineThatWasOffSinceTheyWereSet`, `LongerTimers.KeepANewcomerFromGivingAVerdictByTheOldOnes`, `FenceLimits.AreLoweredWhileHostsRunAndForGood` in `tools/sim/stories/longer_timers_test.cc`; `test_a_new_machine_outlasts_longer_timers_that_the_disks_forget` in `tests/test_first_hosts.py`
- **Found by:** a tester of the fix of [S1](S1.md), who wrote none of the code

## How it showed

Every disk went back to before `tenure timers set patient`, while the holder was cut off. A newcomer waited 38 s, and the holder ran for 76 s. That breaks the Minority assumption.

## Cause

Only the disks tell a newcomer how long a host can run. The copies read as honest disks would after a power loss, when leases must move in about a minute.

## Fix

`tenure format` fixes the longest fence time that any host may ever have. A host that no peer vouches for waits that long and gives no verdict sooner, and so does a maintenance. [The decision](../fence-limit.md) has the options.

That replaces release 0.4.1's note of the timers on each machine, which failed for one that was new or had been off.

A host of 0.4.1 still has this bug, and so does one that takes its word, until the upgrade is complete. So does a maintenance of copies that have format 1 or 2, on a machine that has never seen their upgrade.

## Cost

A default cluster's cold start takes 59 s, where it took 38 s. One that allows `patient`, as every existing one does until its limit is lowered, takes 99 s.

In a cluster with a cache, a host that has not read the table since it joined also waits for the limit after a break of most connections. If none has, a failover then comes 60 s after that break, and not 39 s.
