# T94. A stray record of a later epoch hides a blind claimant's generations

- **Status:** fixed
- **Rank:** 2
- **Test:** `OutrankedClaimants.LetNoGenerationFall` in `tools/sim/stories/outranked_claimants_test.cc`
- **Found by:** tests of H15's fix

## How it showed

In [H15](H15.md)'s story, A has a later epoch of Y's ID. Y takes a lease and leaves in good order, and A returns. On real processes Y's generation was 76,846,385, and the next 25,891,232.

## Cause

The roster keeps only the record with the highest stamp. Y's `highest` was taken in only at the end of a dispute, and a host that has left opens none.

## Fix

Whenever a claim ends while the roster shows another host's record, and no majority shows a successor, `Disputes` keeps the claimant's record and raises the floor by its `highest`. It does so too however a dispute ends.

## Cost

None.
