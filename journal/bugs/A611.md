# A611. A host that is down cannot be cordoned after a maintenance, or once its ID has been taken

- **Status:** open
- **Rank:** 3
- **Test:** `AbsentHosts.CanBeCordonedAfterAMaintenance` in `tools/sim/open_bugs/after_maintenance_test.cc`
- **Found by:** a tester of 0.5.0, on real processes
- **Known issue:** `tenure cordon` says that no host has the name, for one that has not joined since a maintenance or whose ID another has taken. Cordon it before either, or mask `tenure-ha` and libvirt on it.

## How it showed

After `tenure maintain`, `tenure cordon host-2` exited with 2 until that host had joined. It was granted leases from that moment.

## Cause

The guard against a mistyped name goes by the present records, which a maintenance or an ID's next holder erases.

## Left to try

Accept a name that the list of lost leases or a log of events still has. For one that nothing remembers, the command needs the operator's word.
