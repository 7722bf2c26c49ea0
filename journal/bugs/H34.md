# H34. A blind claimant's last record lands after its verdict, and opens a dispute

- **Status:** fixed
- **Rank:** 3
- **Test:** `LateRecords.HoldUpNoGrantForALaterDaemon` in `tools/sim/stories/late_records_test.cc`
- **Found by:** tests of the core

## How it showed

A host that once joined while an array was down loses power while it writes its record. The write lands on every disk after the verdict, and before the drain check passes.
On real processes the next daemon to reload granted nothing for 47 s, and status from the disks refused. Of 70 running hosts, up to 44 were refused a new name.

## Cause

A verdict on a blind claimant names one version of its record ([H15](H15.md)), and no copy of that version was left.

## Fix

The judge reads the record again as each disk drains. If a majority has a later version, it names that one, and keeps the drains. Hosts that knew of the first verdict follow.
At first a judge that had seen the later version on one disk opened a dispute with itself, and the original run still failed. It now takes its own verdict as the claimant's end, and that run passed twice.

## Cost

The judge reads one more sector for each disk. A host that reads the record between its landing and that post has a dispute until its next look, an eighth of a renewal interval later.
For a judge that runs 0.2.0, stops before the drain, or has no ID yet and so cannot post, see [H52](H52.md) and [H54](H54.md).
