# Z94. A joiner that has a voucher before its first audit waits for minutes

- **Status:** fixed
- **Rank:** 4
- **Test:** `BootingHost.JoinsALargeClusterSoonWhileAnArrayIsDown` in `tools/sim/stories/boots_test.cc`
- **Found by:** 2,000 real hosts

## How it showed

In one boot, 2 of 40 traced hosts sat idle for over 90 s and did not join. Each had waited for a late disk until peers vouched for the other two, as the fix of [Z91](Z91.md) has it do.
A host that trusts a majority puts off its audit by up to 4 minutes at that size. But a joiner needs that audit to fill its roster. No release had this.

## Cause

The delay that spreads out running hosts' audits applied to a joiner too.

## Fix

A host with no ID begins its first audit at once.
