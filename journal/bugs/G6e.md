# G6e. Multipath resends an image's write, and the first copy lands after the lease has moved

- **Status:** fixed
- **Rank:** 2
- **Test:** `ResentWrites.AReleaseWaitsForADrainSinceThePathBroke`, `ResentWrites.SoDoesAHandover` in `tools/sim/stories/resent_writes_test.cc`; `BreakWatchTest.SeesEachKindOfConnectionBreak` in `src/platform/disks/break_watch_test.cc`; `release_after_a_break_on_iscsi`, `release_after_a_break_on_nvme` in `tools/san/resent_writes.py`
- **Found by:** the review of release 0.2.0

## How it showed

The manual admitted it. In the simulator, a clean release moved a lease at once although a path had just broken. A first copy that lands late was not staged on a real array.

## Cause

A holder whose writes had all been acknowledged was taken to have none left. But Linux sends a broken connection's writes again, and acknowledges them while the first copies may still be in the array.

## Fix

The daemon watches every iSCSI session, Fibre Channel port, NVMe controller and NFS or SMB connection of its host, and looks again at each release. A lease that was held at a break
is released or offered only once its image disks have drained since. All connections count, because an image need not share one with Tenure's disk.
So does a time in which no daemon was looking.

The tests fail under the mutations `a-broken-path-needs-a-drain` and `any-connections-break-counts`. On real iSCSI, NVMe and NFS, with a `drain` of 20 s, a release took 9 s with no break and 26 to 71 s after one, on a busy machine.
Fibre Channel and SMB were tried only on made-up files.

The first copy can still land on a later write of the same holder's, as it would on a host with no Tenure. A holder that has its own connection to the array, outside the kernel, is not watched.
A host whose disks are all on NBD was not either: see [K114](K114.md).

## Cost

After any break, or a restart of the daemon, the next release on each array takes a drain check: 2 s by default. If that array stays down, the leases that were held at the break, and
that may write to it, move only once it is back or is declared gone. That includes leases with no entry in the map: see [T34](T34.md).
