# T50. A host that has seen two disks as unshared goes on renewing on them

- **Status:** open
- **Rank:** 2
- **Test:** `LyingDisks.AHostThatSeesTwoUnsharedAndLosesTheThirdIsResetBeforeATakeover` in `tools/sim/open_bugs/lying_disks_test.cc`
- **Found by:** a tester of the core
- **Known issue:** If a running host is shown snapshots of two disks, and loses the third within about 25 s, it keeps its leases while its peers take them. Map no snapshot of Tenure's LUNs to a host.

## How it showed

On real processes, in 13 of 13 runs that cut the third disk within 5 s with `fast`, or 22 s with `default`. Release 0.2.0 fails alike.

## Cause

An unshared disk has no vote, but renewals on it count until it is disowned. That needs a second missing pulse from most hosts, which can be read only on the third disk.

## Fix

None was built. Renewals could stop counting once every disk that takes them is unshared. But the peers see those disks as unshared too, so that rule must not reset one of them that
lacks the third disk. Going by how many hosts have contradicted each disk so far may tell the sides apart.

## Cost

None.
