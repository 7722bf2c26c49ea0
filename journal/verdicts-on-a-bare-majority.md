# Verdicts on a bare majority

## The problem

A host that has been silent for 30 s earns a new fence time with two pulses. If the only disk that it shares with its judge loses those, the verdict is half a minute early ([S180](bugs/S180.md)).
The rollback need last only milliseconds, so no read-back notices it.

## Options

| Option | Result |
| --- | --- |
| A judge that lacks a disk always waits two fence times. | Safe, and not built. Every failover beside a dead array would take 73 s. |
| It does so unless there is leave. | Unsafe. Leave says what each host used when it last renewed, and a silent host may come back on other disks. |
| A host never comes back on other disks. | Not built. If every array stalls and one stays away, the whole fleet would be reset. |
| On a bare majority, a renewal counts only once it has stood for 3 s. | Not built. Hosts would ride out 27 s for as long as an array is down. |
| The same, but it earns 2 s at once, which the judge adds. | Not built. That rides out 30 s on quick disks. But on slow ones four pulses must fit in an expiry, where two did. |
| **The same, only on other disks than its pulses have named. A judge that hears just one of those waits two fence times.** | Chosen. Slow hosts name none, or the only two that they have, so they pay in time and not in resets. |

The wait could be the taker's, as it was for gaps, or the judge's.

| Whose | Result |
| --- | --- |
| The taker's | The 2 s would overlap the claim's ripening. But a taker that has just started, or has just found the disk again, knows of no doubt. Each taker also needs a second drain check, which was half of [S401](bugs/S401.md). |
| **The judge's** | Chosen. A verdict is then true for takers, joiners and lists of lost leases alike, and two of ripening's five rules go. Any judge that hears more spares the rest their wait. |

## What went wrong

| Guess | What happened |
| --- | --- |
| The limit works, since every story passes. | It compared a renewal's number with a stamp that includes the salt, and so never applied. Only the new story showed that. |
| A host can sleep until its next renewal. | The limit can bring its expiry before that, which seed 866 found. It now renews as soon as that raises the limit. Seed 943 found the same in the wait for spent slots. |
| A slack of 2 s is enough for any host. | `LateReturns.FindRoomOnAnArrayThatIsOwedPages` reset one whose daemon was away for 30 s, as one array stalled and another was crowded. A pulse that names three disks now has 4 s, which leaves all the old time for a backlog. |
| A judge can go on passing over a slow disk. | With B at 2 s, a holder on A and B kept its lease for 73 s. The judge now waits for a disk that spares it a fence time. |
| Only a judge that has proved the expiry has a long wait to compute. | A new daemon knew of the expiry but not of its time, so its verdict was always a fence time away. A tester found that on real daemons. `LongWaits.ForAVerdictOutlastTheJudgesDaemon` shows it. |
| A new daemon can count its start as a gap. | Two reloads in turn put a failover at 51 s. The notebook now keeps the time of the last pulse, which the new daemon reads back. |

## The price

In the simulator, with the default timers, from the death to the grant:

| Beside | Before | Now |
| --- | --: | --: |
| No other fault | Under 39 s | The same |
| A dead array, at the worst phase | Under 40 s | 41.9 s |
| An array that dies with the host | Under 42 s | Under 45 s |
| A dead array, and a stall of the others from 10 to 25 s | Under 42 s | Under 67 s |
| A dead array, if the host lacked another | 41 s | 73 s |
| Disks of 1 s, for judges that each lack one | 78 to 95 s | 102 to 112 s |
| A dead array, after every host has lost power: until the last has an ID | 64 s | 98 s |

The last could be about 76 s, if joiners read the rings a fence time after they start, and not only when their probation ends.
