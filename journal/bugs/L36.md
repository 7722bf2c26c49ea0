# L36. The simulator takes one lease's holder for another's

- **Status:** fixed
- **Rank:** 5
- **Test:** `Refusals.SayNothingOfTheOtherLeasesOfTheirCall`, `Refusals.AreFoundToNameAGenerationThatWasReleased`, `Refusals.AreFoundToForTheFirstOfSeveralLeases`, `Refusals.AreFoundToForTheLastOfSeveralLeases` in `tools/sim/world/audit_test.cc`
- **Found by:** the seeds

## How it showed

Seed 15028525 at `3f382e2`, the only failure among 30,000 from 15000000. A host released a lease, asked for it together with another and an election, and was refused.

## Cause

The refusal was right. It was of the election, and the disk had the leader's entry with that generation. The released lease had had the same generation, on another host.
A call for several leases gets one refusal, which says which of them stood in the way. The simulator's client dropped that, and took the holder for that of each.

## Fix

The client keeps the holder for only the lease that the refusal names. The check is unchanged.

## Cost

None.
