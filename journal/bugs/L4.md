# L4. With no fault at all, a handover from an idle host stalls until its next renewal

- **Status:** fixed
- **Rank:** 4
- **Test:** `DoubtedGivers.AnIdleHostThatOffersTwoLeasesHandsOverAtOnce`, `DoubtedGivers.AnIdleHostThatOffersOneLeaseAndReleasesAnotherHandsOverAtOnce`, `DoubtedGivers.AnOldOfferIsTakenAtOnceWhenTheFenceTimeIsUnderTwoRenewals` in `tools/sim/stories/doubted_givers_test.cc`
- **Found by:** the history does not say

## How it showed

A host that had written no record for a minute offered a lease, and changed another within one write. The presenter waited up to
8.9 s.

## Cause

A record vouched for a renewal only if the last composed version was on a majority, which it is not with two in flight. So the
presenter took the giver for dead. While an offer stayed open, the record also lagged by up to two renewals.

## Fix

A record vouches for the newest version that a majority has. While an offer is open, it is written again once each renewal's is on
a majority. The tests failed without the fix.

## Cost

One more write of the record and area at each renewal, while the host has an offer open.
