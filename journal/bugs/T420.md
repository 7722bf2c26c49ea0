# T420. A daemon that restarts onto new snapshots misses the first leave to pass over a far disk

- **Status:** fixed
- **Rank:** 2
- **Test:** `Laggards.AFirstLeaveHidesNoGrantOfADaemonThatRestartsOntoYoungSnapshots`, `Laggards.ALaterLeaveHidesNoGrantOfAHostOnYoungSnapshots` in `tools/sim/stories/laggards_test.cc`
- **Found by:** a second reading of [X20](X20.md)'s fix

## How it showed

It is X20's story, with a restart of the daemon as it is shown the snapshots. Both hosts were granted the lease in 3 runs of 20.
So they were, with or without a restart, if the third disk became slow only just after the first grant.

## Cause

A host held its claims on new connections only if it had a sign that peers might pass over a disk. It may have none.

## Fix

In a cluster with `--allow-no-wwid`, a host that has restarted or reconnected claims nothing until a majority of its disks have a WWID, or a connection that is 5 s old.
By then any leave has ended, if it is on snapshots. The option itself stays, as files and NFS need it.

Without that option, only a host with a stand-in watchdog uses such disks. It still goes by the signs, and a restart now counts as a reconnection. That closes the first story there, but not the second.

## Cost

With the option and three or five such disks, the first new grant after a restart takes 5 s. Held leases and releases do not wait. LUNs with WWIDs pay nothing.
