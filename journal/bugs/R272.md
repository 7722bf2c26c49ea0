# R272. A short freeze ends the wait of a host on young snapshots, where the watchdog is a stand-in

- **Status:** open
- **Rank:** 2
- **Test:** `FrozenStray.OutlastsLeaveInAClusterThatRequiresWwids` in `tools/sim/open_bugs/frozen_strays_test.cc`; `FrozenStray.OutlastsLeaveInAClusterThatAllowsNoWwid` in `tools/sim/stories/frozen_ballots_test.cc`
- **Found by:** the stories on restores and rollbacks, run with short freezes at random steps
- **Known issue:** With a stand-in watchdog, disks that have no WWID and one far array, a host that is moved to snapshots of the others and frozen for a moment can be granted a lease that a peer is granted too. Format such disks with `--allow-no-wwid`, as a real watchdog demands.

## How it showed

In the simulator, peers pass over C. A rival is moved to snapshots of A and B, asks for a lease, and is frozen for 0.6 s. It and a peer were both granted the lease, in 4 of 60 runs. With `--allow-no-wwid` none of those fails.

## Cause

As in [R270](R270.md), the host holds its claims only while one disk seems far to it, and the freeze makes the near disks look as slow. A host with a real watchdog uses such disks only if the cluster allows them, and then always waits.

## Fix

None was tried. Such a host could wait whenever the marks date any disk, as R270's joiner does.

## Cost

None.
