# T202. A joiner that freezes on young snapshots grants through them once they are old

- **Status:** open
- **Rank:** 2
- **Test:** `FrozenJoiner.GrantsNothingThroughSnapshotsThatAgedMeanwhile` in `tools/sim/open_bugs/frozen_joiners_test.cc`
- **Found by:** a tester of [Y3](Y3.md)'s fix
- **Known issue:** In a cluster that allows disks with no WWID, a host that boots on fresh snapshots of a majority and then freezes for seconds can be granted a lease together with a peer, if its real disks are the slower ones. Use LUNs that have a WWID.

## How it showed

Three of five disks are snapshots under a second old, and the other two are 40 ms away. The host compares them, and freezes for 6 s. It then joins and is granted a lease, and so is a peer.
That was in 7 of 1,300 random runs, and in 5 of 1,200 before ballots passed over far disks.

## Cause

Nothing makes it compare the disks again. Its 5 s wait for the peers' leave to end counts from its connections, and runs out while it is frozen.
