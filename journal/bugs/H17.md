# H17. A wait runs late if the daemon freezes as the request arrives

- **Status:** fixed
- **Rank:** 4
- **Test:** `Answers.AWaitCountsFromWhenTheDaemonTakesTheRequest` in `tools/sim/stories/answers_test.cc`
- **Found by:** the seeds

## How it showed

Seed 34616, the one that failed from 34000 to 37999. A host with no ID was asked to wait 38 s, and its daemon froze for 32.5 s within 20 microseconds. No answer had come 15 s after the wait should have ended.
The seed's schedule has since moved. The story freezes the daemon as it takes the request, and got the same complaint.

## Cause

The simulator's check was wrong. The daemon dates a request as it takes it, and cannot tell a freeze just before that from a request that was sent later.
The check allowed for a freeze while the request was in the socket, but started its clock a few instructions before the daemon's. A freeze between the two was held against the daemon.

A real caller is not left waiting: the library itself ends the call with `kTimeout` 30 s after the wait. The simulated clients have no such limit.

## Fix

The check starts its clock once the daemon has taken the request. The story times the answer to within 0.5 s: a freeze before the daemon reads its clock adds its own length, and one just after adds nothing.

A second reader, a language model that did not write this, found the old check wrong as described. No daemon can answer for a freeze before its first look at the clock. But the new check was looser than that needs: it also
excused a freeze in the rest of that step. It now counts from the daemon's first reading of its clock after it has the request, and the story also freezes it at the second.

## Cost

None.
