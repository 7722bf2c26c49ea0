# T860. A daemon that starts while answers are being lost gets its host reset within the 30 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `LateReturns.AreInTimeForADaemonThatStartedWhileAnswersWereLost` in `tools/sim/stories/late_returns_test.cc`
- **Found by:** a tester of the timers and fencing, who wrote none of the code

## How it showed

Hosts lost their disks' answers for 29.5 s, and their daemons restarted early in that time. 3 or 4 of 12 were reset.

## Cause

No pulse goes on a new connection until its label has been read. That was asked for again only every 4 to 8 s, and the timers leave 3 s.

## Fix

While a renewal waits for a label, the reads close in on the expiry, as the copies of a pulse do.

## Cost

Up to six more small reads of each disk in such an outage.
