# L24. A watch shows an offer that waits for a drain as a holder with no value

- **Status:** fixed
- **Rank:** 3
- **Test:** `OfferOverStrays.ShowsToAWatch`, `OfferThatAwaitsItsGiversWrites.KeepsItsValueUntilItIsMade` in `tools/sim/stories/covered_offers_test.cc`
- **Found by:** the seeds

## How it showed

In seed 11000786 a new watcher was told that a term had the empty value, which it never had.

## Cause

It is [L19](L19.md)'s entry: an offer that is stored as a holding. That entry dropped the holder's value, and watches took it for a holder's.

## Fix

Once the offer is made, a watch shows it as one. Until then the entry keeps the value.

## Cost

None.
