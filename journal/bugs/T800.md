# T800. A machine that has not heard of longer timers waits too little on disks from before them

- **Status:** open
- **Rank:** 2
- **Test:** `LongerTimers.AreAwaitedByAMachineThatWasOffSinceTheyWereSet` in `tools/sim/open_bugs/longer_timers_test.cc`; `LongerTimers.AreAwaitedByAMachineThatHasHeardOfThem` in `tools/sim/stories/longer_timers_test.cc`; `test_a_machine_remembers_longer_timers_that_the_disks_forget` in `tests/test_first_hosts.py`
- **Found by:** a tester of the fix of [S1](S1.md), who wrote none of the code
- **Known issue:** If most disks are restored under a running holder to before its timers grew, a machine that has not run since they did can be granted its lease. Stop every host first, and run `tenure maintain` before they start again.

## How it showed

Every disk went back to before `tenure timers set patient`, while the holder was cut off. A newcomer waited 38 s, and the holder ran for 76 s. That breaks the Minority assumption.

## Cause

Only the disks tell a newcomer how long a host can run. The copies read as honest disks would after a power loss, when leases must move in about a minute.

## Fix

Each machine now notes the timer setting in its state folder. If the disks show an older and shorter one when it starts, that is a sign of a restore. It trusts no disk and gives no verdict until the longer time has passed.
In the story it used to take the lease 38 s early, and now waits for the holder's reset.

That attempt fails for a machine that is new, or has been off since the change, which is the tester's case. Take a second run in which the timers never changed, and the holder died as the copies were made.
That machine has the same files and reads the same sectors in both runs, and in the second the brief wants the lease moved within about a minute. So it takes the lease by then in the first too.
The holder cannot stop sooner, as it sees only the cut that its operator told it to ride out. Only a ban on ever lengthening the timers past a minute would close it.

## Cost

A machine that had heard of a change which the disks never got waits the longer time once, if no peer runs.
