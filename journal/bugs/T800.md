# T800. A newcomer waits too little on disks that were restored to before the timers grew

- **Status:** open
- **Rank:** 2
- **Test:** `OlderCopies.OfShorterTimersGiveNoSecondHolder` in `tools/sim/open_bugs/first_hosts_test.cc`
- **Found by:** a tester of the fix of [S1](S1.md), who wrote none of the code
- **Known issue:** If most disks are restored under a running holder to before `tenure timers set` lengthened the timers, a host that starts then can be granted its lease. Stop every host first, and run `tenure maintain` before they start again.

## How it showed

Every disk went back to before `tenure timers set patient`, while the holder was cut off. A newcomer waited 38 s, and the holder ran for 76 s. That breaks the Minority assumption.

## Cause

Only the disks tell a newcomer how long a host can run. The copies read as honest disks would after a power loss, when leases must move in about a minute.

## Fix

None was tried. Each machine could keep the longest span that it has heard of in a local file, which would cover all but a new one.

## Cost

None.
