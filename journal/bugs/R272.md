# R272. A short freeze ends the wait of a host on young snapshots, where the watchdog is a stand-in

- **Status:** fixed
- **Rank:** 2
- **Test:** `FrozenStray.OutlastsLeaveInAClusterThatRequiresWwids`, `FrozenStray.OutlastsLeaveInAClusterThatAllowsNoWwid` in `tools/sim/stories/frozen_ballots_test.cc`
- **Found by:** the stories on restores and rollbacks, run with short freezes at random steps

## How it showed

In the simulator, peers pass over C. A rival is moved to snapshots of A and B, asks for a lease, and is frozen for 0.6 s. It and a peer were both granted the lease, in 4 of 60 runs. With `--allow-no-wwid` none of those fails.

## Cause

As in [R270](R270.md), the host holds its claims only while one disk seems far to it, and the freeze makes the near disks look as slow. A host with a real watchdog uses such disks only if the cluster allows them, and then always waits.

## Fix

Such a host waits whenever the marks date any disk, as R270's joiner does. Its own timing no longer decides.

## Cost

Within a fence time of a disk's being passed over, a host that has reconnected to most disks holds its claims for a renewal interval and 4 s. That is only on disks with no WWID.
