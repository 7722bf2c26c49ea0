# I50. A lease that was granted before a restored disk's sweep is listed as lost again

- **Status:** fixed
- **Rank:** 3
- **Test:** `LostLeases.AGrantWaitsForTheSweepSoThatItsHostMayDie`, `LostLeases.AHostThatBootsWithAPathDownWaitsNoFenceTimeToReadWills` in `tools/sim/stories/lost_leases_test.cc`
- **Found by:** the design's review

## How it showed

A dead host's will is on A and B. B is restored, and the only host that reaches A cannot write to the wills of B or C for five minutes. A host that lacks A takes the lease, releases it and dies.

## Cause

A list waited for the sweep. A grant did not, and only its daemon's memory knew that it had to look again.

## Fix

A grant reads heads by the same rule as a list, as `model/wills.pml` always had it. The second look is deleted.

That alone would hold up a host that boots with a path down for a fence time. So a pulse says whether its disk has kept some connection for that long, and the word travels with vouchers.

The cost falls on a host that lacks one disk within a fence time of another's restart, or before a loss has been swept. If it has a dead host's head to read, it grants nothing until then: see [T425](T425.md).
