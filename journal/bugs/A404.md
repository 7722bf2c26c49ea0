# A404. The lease for a vote or a change of disks does not ripen

- **Status:** fixed
- **Rank:** 2
- **Test:** `Ripening.IsNotSparedTheLeaseForAVote` in `tools/sim/stories/ripening_test.cc`
- **Found by:** a review of 0.5.0

## How it showed

By reading. A vote to do without a disk takes its lease on a bare majority. One short rollback could then give the steps two leaders.

## Cause

A repair's lease is spared the wait, and was known by its name. Votes take the same lease.

## Fix

The request says whether it is a repair's. That leaves [A405](A405.md).

## Cost

A vote begins up to 3 s later, unless there is ripe leave. If a host has just died in a gap, it waits for that verdict before its first round, and not in it.
