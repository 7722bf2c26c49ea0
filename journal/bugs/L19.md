# L19. Status shows a lease as ending after its offer has returned

- **Status:** fixed
- **Rank:** 3
- **Test:** `OfferOverStrays.ShowsInStatusOnEveryHost` in `tools/sim/stories/covered_offers_test.cc`
- **Found by:** the seeds

## How it showed

Seed 9304608, the only failure among 100,000 from 9300000. A host was asked for its status after an offer had returned, and said that the lease
waited for its holder's writes.

## Cause

An earlier holder on the giver's host had ended with writes on a disk that the host could not drain. The giver needed only other disks, so it was granted,
and its offer returned. Such an offer is stored as a holding that is ending, to keep presenters out: see [L11](L11.md). Status could not tell it from one.

## Fix

The entry now says that it is an offer. Status shows `offered`, and `waits_for` names the earlier writes. Ballots ignore the bit.

## Cost

One spare bit of an entry. A daemon of 0.2.0 ignores it, and shows `ending`.
