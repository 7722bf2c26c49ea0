# N2. A seed says that status misses a holder

- **Status:** fixed
- **Rank:** 3
- **Test:** `Audit.ExpectsAStatusToShowOnlyTheHoldersThatItWasAskedAbout` in `tools/sim/world/audit_test.cc`
- **Found by:** the history does not say

## How it showed

Seed 1022086 failed at `1df6dfe`: "status misses that host 1 holds flood-28", 13 s after that grant.

## Cause

The check was wrong, and the answer right. That status had asked about two other leases, and listed just those. The check demanded
every holding in it. A flood's leases are held for 10 ms, so none had spanned a status until the load happened to release one and
take it again for good.

## Fix

A status that names leases must show the holders of those, and one that names none must show them all, as before.

## Cost

None
