# S161. No dead host's lease moves while most arrays keep breaking their connections together

- **Status:** open
- **Rank:** 4
- **Test:** `BriefBreaks.OfEveryDiskDelayNoFailoverPastAMinute` in `tools/sim/open_bugs/brief_breaks_test.cc`; `BriefBreaks.ThatKeepComingPutOffAFailoverOnlyUntilTheyEnd` in `tools/sim/stories/restore_signs_test.cc`
- **Found by:** the story that [Q1](Q1.md)'s fix changed
- **Known issue:** If most arrays break their connections together while a host is silent, its leases move a fence time after that, which can be 73 s after its death. While such breaks come less than a fence time apart, no lease is granted at all, and after a power loss no host joins. Restart arrays one at a time, and mend a fabric that flaps.

**This is a regression,** and the price of Q1's fix.

## How it showed

With a break of every array each 3 to 35 s, a failover took 43 to 47 s. Now it comes 39 s after the last break.

## Cause

Each break may be a restore that has lost the silent host's last renewal.

## Fix

About 70 s after one break are forced. The wait without end is not: [the decision](../breaks-and-verdicts.md) has a rule that would bound it, which is modelled and not built.

## Cost

None.
