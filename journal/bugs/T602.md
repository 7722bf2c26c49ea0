# T602. A power cut during a claim makes the next claim lose to nobody

- **Status:** fixed
- **Rank:** 4
- **Test:** `CutClaims.CostTheNextBootOneFenceTime` in `tools/sim/stories/cut_claims_test.cc`
- **Found by:** a tester of the core, who wrote none of the code

## How it showed

A host with a fixed ID lost power, and lost it again once its door had landed. Its next join took 77 s, in place of 38.

## Cause

A door that was dated after its verdict counted as a sign of a restore. No judge set its clock by a door, so the verdict on that very claim was dated before it.

## Fix

Doors have no dates any more: see [T640](T640.md).

## Cost

[I3](I3.md) needed another fix.
