# T94. A stray record of a later epoch hides a blind claimant's generations

- **Status:** open
- **Rank:** 2
- **Test:** `OutrankedClaimants.LetNoGenerationFall` in `tools/sim/open_bugs/outranked_claimants_test.cc`
- **Found by:** a tester of H15's fix
- **Known issue:** If one array is restored while a second is down, a host joins then, and the second returns, a lease that the host had can be granted with a lower generation. Restore an array only while the others answer.

## How it showed

In [H15](H15.md)'s story, A has a later epoch of Y's ID. Y takes a lease and leaves in good order, and A returns. On real processes Y's generation was 76,846,385, and the next 25,891,232.

## Cause

The roster keeps only the record with the highest stamp. Y's `highest` was taken in only at the end of a dispute, and a host that has left opens none.
