# A616. After any maintenance, a node that died before it cannot be fenced

- **Status:** open
- **Rank:** 4
- **Test:** `DeadNodes.CanBeFencedAfterAMaintenanceOfDisksThatWereNotRestored` in `tools/sim/open_bugs/after_maintenance_test.cc`
- **Found by:** fixing [K743](K743.md), and shown by a tester of that fix
- **Known issue:** `tenure fence --certain` exits with 2 for a node that has been dead since before a maintenance. Make sure that it is off, and tell the manager, as with `stonith_admin --confirm`.

## How it showed

A node lost power and was fenced. After a plain `tenure maintain --keep-lost`, the same fence was refused. Release 0.5.0 accepted it.

## Cause

The fence cannot tell a maintenance of restored disks from any other.

## Left to try

Have `tenure maintain` ask about lost node leases as it does about guests, and keep in the header whether the operator vouched for them.
