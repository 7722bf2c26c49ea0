# G6h. One running host that is moved to old snapshots stops every host's acquires

- **Status:** open
- **Rank:** 4
- **Test:** `OldSnapshots.OfOneRunningHostStopNobodyElse` in `tools/sim/open_bugs/unseen_hosts_test.cc`
- **Found by:** the review of release 0.2.0
- **Known issue:** If a running host is shown old snapshots of most of the disks, and their headers name no WWID, every host's acquires stop for a little over a fence time. Map no snapshot of Tenure's LUNs to a host.

## How it showed

The manual admitted it, and the story shows it: one host is shown old snapshots of A and B, and its peers are refused a free lease.

## Cause

That host sees just what a restore of both arrays would show it. It marks them stale on the disk that it still shares, and its peers believe that.

## Attempts

On LUNs whose headers name a WWID, the snapshots are refused: [H20](H20.md). For other disks nothing was built. The host could hold its mark back until it knows that the disks are shared, or its peers could ignore a mark while their own writes
are intact. Either would let a disk that really has lost writes vote for longer, which risks two writers to save a minute.

## Cost

None so far.
