# Q1. Three or five disks are restored together under running hosts, and a rival does not wait for them

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredMajority.ABriefBreakHidesNoRenewalThatEndsALongCut`, `RestoredMajority.ARivalWaitsThoughTheDisksAreBackAtOnce`, `RestoredMajority.ARivalThatHasJustStartedWaitsForTheHostsThatTheCopiesShow`, `RestoredMajority.GenerationsRiseThoughTheCopiesShowHostsThatRan` in `tools/sim/stories/probation_test.cc`; `RestoreSigns.IncludeABriefBreakThatHidesPulses`, `BriefBreaks.OfEveryDiskBeginAFailoversWaitAgain`, `BriefBreaks.ThatKeepComingPutOffAFailoverOnlyUntilTheyEnd` in `tools/sim/stories/restore_signs_test.cc`; `OldCopies.AnIdThatTheCopiesShowAsFreeIsNotTakenTwice`, `HeadStarts.AreNotHiddenFromAWaitingHostByABriefBreak` in `tools/sim/stories/first_hosts_test.cc`
- **Found by:** a second reading of [S1](S1.md) and [H19](H19.md)

## How it showed

In the simulator, all three disks are restored to before a grant, while its holder is cut off for 8 s. That breaks the Minority assumption.

1. A rival that starts then was granted the lease.
2. So was one that runs, if the disks were back within 5 s and the copies had its own last pulse.
3. If every host had died, one that started got a lower generation.
4. One that starts can take an ID that was claimed after the copies.

## Cause

Each case has a twin with honest disks, in which the rival reads the same and the manual has it act at once. Those are our own times and not the brief's, so they must give way.

## Fix

[Probation](../../docs/dev/safety.md#probation) closes the first three, and [S1](S1.md)'s wait before a claim the fourth.

Release 0.4.1 let verdicts go on after a break of under 5 s, and added 5 s to the probation. That left two cases. If the lost pulse ended a long cut, the verdict was early by far more than 5 s. And a host that waited to join began again only if it had seen another join.

That exception is deleted. Any break of most connections begins the probation, and a newcomer's wait, again. [The decision](../breaks-and-verdicts.md) has the cheaper rules that were tried. A restore that a daemon's restart hid was [S163](S163.md).

## Cost

A host's first grant comes up to two renewals after its start, or after the wait of a cold start if every host has died: [T424](T424.md). After any break of most connections, grants wait two or three renewals ([R800](R800.md)), or a fence time if a host has just died ([U20](U20.md)).
A failover can then take 73 s, and none comes while the breaks go on: [S161](S161.md).
