# K6. The only disk is restored while a holder runs, and a rival reconnects first

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredTogether.AHolderKeepsALeaseThatTheCopiesLack`, `RestoredTogether.SoDoesAReader`, `RestoredTogether.AHolderWhoseLastPulsesAreLostIsResetFirst`, `RestoredTogether.AnOfferThatWasTakenBackIsNotTakenAgain`, `RestoredTogether.ADeadHoldersLeaseMovesOnceItsWritesHaveEnded`, `OnlyDiskRestored.ARivalThatHasJustStartedWaitsToo`, `OnlyDiskRestored.AnIdThatTheCopiesShowAsFreeIsNotTakenTwice` in `tools/sim/stories/restored_together_test.cc`
- **Found by:** a check of the promises on real processes

## How it showed

A cluster's one disk came back as a copy from before a grant. The holder's path returned 3 s after the rival's, and both held the lease. Three or five disks that were restored at once did the same.

## Cause

An audit of every disk was taken to miss nothing. That holds only if some disk has kept each write. The rival had lost none of its own, so it saw no reason to doubt.

## Fix

Before such disks vote, [every host that they show checks in](../../docs/dev/safety.md#disks-that-forget-together), or is outlasted and drained for. Trust gates every ballot and every claim of an ID, so that covers shares, offers and IDs.
Nor do they prove an expiry meanwhile: the seeds found a verdict 0.4 s before the deadline, from a copy that lacked the holder's last pulse.
Generations go on rising, as a host's clock has ticked for as long as it waited. If a majority is stale, healing also waits for a drain check on every array that answers, for holders that no copy shows.

| Tried | Outcome |
| --- | --- |
| Only waiting for the host's own read-back | It misses a copy that is younger than the rival's last pulse, and a rival that has just started. |
| Check-ins whenever a majority reconnects | With three disks, a grant after a restart of the arrays took 20.3 s with 10 s renewals, where three stories allow 1.5 to 5 s. So several disks need a sign: every peer looks silent. |
| That sign in a daemon that resumes | A lone survivor's reload granted nothing until its dead peers' verdicts. It reads its own pulse back anyway. |
| A host that joins on several disks waits for some peer's next pulse, or else has all check in | It closes that case, but every join after a power loss takes a fence time. 16 stories failed, such as `Verdicts.ANewcomerNeitherShowsNorWaitsForALongDeadHolder`. |
| A drain check before the trust | One array that holds writes kept a host from joining. Now only grants wait, each for its own image disks. |

The seeds found two more gaps. A peer that reconnected first made the disks look current, so each host also times the outage itself. And a voucher let its hearer skip the drain, so it now comes after that.

The stories fail without the switch `hosts-check-in`, and so do the seeds. [S1](S1.md) and [Q1](Q1.md) are what remains.

## Cost

With one disk, a join, a reload or a reconnection grants nothing for two or three renewals, or until the verdict on a host that has just died.
The first join after a power loss waits a fence time, and a restart of the disk before a dead host's expiry is proved starts that wait again ([Q3](Q3.md)).
With more disks, an outage of a majority that outlasts two renewals and 3 s costs two or three renewals more.
