# N13. Status loses sight of an offer while its host presents an older generation

- **Status:** fixed
- **Rank:** 3
- **Test:** `Offers.ShowInStatusWhileTheirHostPresentsAnOlderGeneration` in `tools/sim/stories/watches_test.cc`
- **Found by:** CI

## How it showed

The black-box check's line `status-leases` broke once. A lease that was on offer showed as only claimed, for one round trip.

## Cause

A late presenter on the giver's host ran a ballot, whose claim takes the offer's place in that host's area. [T60](T60.md) had mended only watches.

## Fix

A host that offers a later generation refuses that presenter at once. One that presents the offer itself, or a later generation, must still run a ballot,
since it may win. The lease then shows as claimed by that host.

## Cost

None.
