# H8. A restart of the daemon forgets that it disowned its snapshots

- **Status:** fixed
- **Rank:** 2
- **Test:** `Disowning.OutlastsARestartOfTheDaemon`, `Disowning.CostsARestartedDaemonNoResetAndEndsWithTheSnapshots` in `tools/sim/stories/disowned_restart_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A holder had disowned snapshots of A and B. It lost C, and its daemon restarted. It went on renewing on the snapshots, and a peer took its
lease while it ran. The first test is the review's story.

## Cause

Peers go by its last pulse, which said that it renews only on C. The notebook did not have the disks that it had disowned.

## Fix

The notebook has them. The successor keeps each disowned until it sees a peer's pulse rise there.

## Cost

After such a restart, a disk that has been put right votes about a renewal later. A daemon of 0.2.0 notes nothing, so the restart that
upgrades it still forgets.
