# R220. Some stories miss their limits on other seeds

- **Status:** open
- **Rank:** 4
- **Test:** `OtherDraws.LeaveAFailoverBesideASlowDiskWithinItsPromise` in `tools/sim/open_bugs/other_draws_test.cc`
- **Found by:** the reader who found [K109](K109.md)
- **Known issue:** If an array becomes slow just as a host dies, its leases now and then move up to 0.2 s later than the manual says.

## How it showed

In 40 sweeps of the quick stories on other seeds, 15 failed with no breach of safety. `OneSlowDisk.LeavesAFailoverWithinItsPromise` fails on 5 of 38 other seeds, with failovers of up to 39.2 s where 39 are promised.
`LoneWitnessesOfAFleet.GoByNoOldWordOfThatPeer` has missed its limit on other draws too, and so has the story of [R955](R955.md). With renewals 10 s apart, and hosts that did not join at one instant, it takes 52 to 73 s where 62 s were allowed.

## Cause

In the one run that was read, the verdict came 0.5 s late, and its drain check took 2.5 s. The others have not been traced.

## Fix

None was tried.

## Cost

None.
