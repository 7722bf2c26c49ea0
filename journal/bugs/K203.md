# K203. Two hosts share one ID after two fences of that ID

- **Status:** fixed
- **Rank:** 1
- **Test:** `EarlyVerdicts.LetNoOldClaimantReopenADoor`, `EarlyVerdicts.DoNotFollowASlowClaimUnderShortTimers` in `tools/sim/stories/order_outcomes_test.cc`
- **Found by:** a tester of other testers' leads, who wrote none of the code

## How it showed

A host was cut off as it closed an ID's door. Two others took the ID in turn, and each was fenced. The first host's write then reopened the door while two more raced for it. Both joined, and both were granted one lease.

## Cause

An ID has two doors, so a claimant must have been reset before the epoch after next is claimed. That held while every epoch lasted a claim's span. `tenure fence` ends one in 8 s.

Short timers had the same gap, by reading: a holder's first span counted from its arming, and a rival can see the door open until the win.

## Fix

A host that takes an order says in its record how much of a claim's span is left since its win. A claimant of the third epoch or later reads that record from a majority, waits that long, and then makes its own drain check.
If the record is bad it waits a whole span, unless a pulse shows that the holder was old. A holder's first span now counts from its win.

`model/claim.pml` has the fence, and finds two owners without the wait. [The decision](../orders-to-reset.md) has the other options. One more rule took a verdict for a fence time: a newcomer's drain after its probation.

## Cost

Such a claim makes one more read. The ID of a host that is fenced within 36 s of joining is held back for the rest of that time, counted from when each joiner first reads the record. A fenced host of 0.4.0 does not write the time.
