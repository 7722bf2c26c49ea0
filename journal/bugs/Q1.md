# Q1. Three or five disks are restored together under running hosts, and a rival does not wait for them

- **Status:** open
- **Rank:** 2
- **Test:** `RestoredMajority.ABriefBreakHidesNoRenewalThatEndsALongCut` in `tools/sim/open_bugs/restored_majorities_test.cc`; `RestoredMajority.ARivalWaitsThoughTheDisksAreBackAtOnce`, `RestoredMajority.ARivalThatHasJustStartedWaitsForTheHostsThatTheCopiesShow`, `RestoredMajority.GenerationsRiseThoughTheCopiesShowHostsThatRan` in `tools/sim/stories/probation_test.cc`; `RestoreSigns.IncludeABriefBreakThatHidesPulses`, `BriefBreaks.OfEveryDiskDelayNoFailoverPastAMinute` in `tools/sim/stories/restore_signs_test.cc`; `OldCopies.AnIdThatTheCopiesShowAsFreeIsNotTakenTwice`, `HeadStarts.AreNotHiddenFromAWaitingHostByABriefBreak` in `tools/sim/stories/first_hosts_test.cc`
- **Found by:** a second reading of [S1](S1.md) and [H19](H19.md)
- **Known issue:** If a majority of the disks is restored at once under running hosts and is back within 5 s, a host that had just ridden out a long cut, or had just been the first to join, can lose its leases early. Stop every host first, and run `tenure maintain` before they start again.

## How it showed

In the simulator, all three disks are restored to before a grant, while its holder is cut off for 8 s. That breaks the Minority assumption.

1. A rival that starts then was granted the lease.
2. So was one that runs, if the disks were back within 5 s and the copies had its own last pulse.
3. If every host had died, one that started got a lower generation.
4. One that starts can take an ID that was claimed after the copies.

## Cause

Each case has a twin with honest disks, in which the rival reads the same and the manual has it act at once. Those are our own times and not the brief's, so they must give way.

## Fix

[Probation](../../docs/dev/safety.md#probation) closes the first three. For the second, any break of most connections now begins one.

Treated as a long outage is, each break would put off the verdict on a dead host for a fence time, so flapping arrays would keep its leases for good. After a break of under 5 s, verdicts therefore go on. Such copies can lack at most 5 s of pulses, and the probation lasts that much beyond the verdict.

| Every array breaks each | Failover before | Now |
| --- | --- | --- |
| 2 s | Never, as no drain check ends | Never |
| 3 to 10 s | 38 s | 45 to 47 s |
| 17 to 35 s | 38 s | 43 s |

[S1](S1.md)'s wait before a claim closes the fourth. What is left needs a brief break. If the lost pulse ended a long cut, the verdict is early by more than 5 s. And a host that waits to join begins its wait again only if it had seen that another had joined.

Three more attempts were built, and undone:

| Attempt | Outcome |
| --- | --- |
| The first break begins the wait for a silent host again, and no later one does | The story passed. With a break each 30 or 35 s, a failover took 66 or 73 s, which misses the brief's minute. A second break could still hide a renewal. |
| A holder's deadline runs at most 5 s past that of a pulse which has stood for 5 s | Two stalls of 20 s, 2 s apart, reset every host. The story still failed. |
| Each break begins a newcomer's wait again | With a break each 30 s after a power loss, no host had joined in 10 minutes. |

## Cost

A host's first grant comes up to two renewals after its start, or a fence time and a drain if every host has died: [T424](T424.md). After any break of most connections, grants wait two or three renewals, or until 5 s after the verdict on a host that has just died: [U20](U20.md).
