# Y1. A lost request is given up late, so a very slow disk passes for down

- **Status:** fixed
- **Rank:** 2
- **Test:** `LatePosts.LetNoBlindHostClaimAnEpochAgain` in `tools/sim/stories/late_posts_test.cc`
- **Found by:** that story, when other changes shifted its timing

## How it showed

The only host that reached array A lost some requests to it, and A then took 31 s for each. B was restored meanwhile. A blind joiner won an epoch that had been won.

## Cause

A disk counts as reached for a fence time and an expiry after its last answer, as a lost request is given up after a fence time. But the last wait before that could run 4 s over.

## Fix

That wait ends on time.
