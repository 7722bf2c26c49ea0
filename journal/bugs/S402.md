# S402. A host that lacks a disk, and is in doubt as another host dies, grants late or not at all

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_gap_in_a_hosts_pulses_holds_up_no_other_lease` in `tests/test_crossed_faults.py`
- **Found by:** the sweep of crossed faults, once claims ripened
- **Known issue:** If a host dies just as one array goes down and another is far or failing, or within seconds of their own start, the survivors can grant nothing for a fence time. They then refuse leases whose images may be on the array that is down, until it is back or declared gone.

**This is a regression,** and part of the price of [R524](R524.md)'s fix.

## How it showed

In run 474, a grant is 0.4 s later than the sweep allows. Runs 114 and 407 showed it too, until a verdict could say that its judge [saw every grant](../hidden-holders.md). They came with [F900](F900.md)'s and [F901](F901.md)'s fixes.

In run 652, a host's pulses have had gaps for 80 s since a long cut. A peer dies, and then two of five disks. That host refuses every lease on those two, while its peers grant them.

## Cause

A host that fell silent in a gap may have been granted any lease, and had its claim erased. So its verdict is awaited, and every disk that it was using must drain.

## Fix

The wait is forced for a host that had a gap. It is not if a peer had none: that peer could vouch that no disk went back. That is built only for the gap before a host's first pulse on a disk. A host that has audited every disk since then could also do without that gap, unless there is a cache.

## Cost

None.
