# H39. A host that asks for one ID does not get it back while two of five disks are lost

- **Status:** fixed
- **Rank:** 3
- **Test:** `BadSlots.KeepNoHostFromItsIdWhileTwoOfFiveDisksAreLost`, `BadSlots.DelayAFailoverByAnExpiry` in `tools/sim/stories/bad_slots_test.cc`
- **Found by:** the seeds

## How it showed

Seed 13022127, until [H41](H41.md)'s fix changed its course. After bad sectors and a replacement, a host failed twice to claim ID 1. One disk then hung for good and another crashed, and the host had not joined 400 s later. Its peers ran on.

## Cause

The last slot of that ID's ring was corrupt on one of the three disks that were left. A verdict needed the whole ring on a majority, as a bad slot may hide a later pulse.

## Fix

A ring with one bad slot counts once the judge has read the same bytes there for a fence time, as each pulse would have changed them. The same ends a dispute, which such a slot kept open for good.
[The safety page](../../docs/safety.md#the-timing-inequality) has the argument, and the `HiddenPulses` stories have a live host behind each kind of bad slot.

## Cost

- Such a failover takes an expiry longer: about 85 s with the default timers. Judges that run 0.2.0 give no such verdict, and believe it.
- A slot that drops its writes unseen, and stays bad, breaks the Minority assumption, and used to be harmless. It now hides a live host if all of these hold: that host's read-backs miss the fault,
  the disk is the only one that it shares with the judge, and no witness sees it renew. A slot that stuck with an intact pulse could always do that.
- A slot that cannot be read still holds up the verdict: [H56](H56.md).
