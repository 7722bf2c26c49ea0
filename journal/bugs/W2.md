# W2. A LUN that is taken offline, restored and brought back is taken for the same connection

- **Status:** fixed
- **Rank:** 1
- **Test:** `restore_while_offline`, `outages_on_iscsi`, `outage_on_nfs` in `tools/san/hidden_outages.py`; `BlockDeviceTest.AnOutageThatMultipathHidesIsAReconnection` in `src/platform/disks/direct_disk_test.cc`; `PathWatchTest.ALunThatIsOfflineOnStandingConnectionsEndsIt` in `src/platform/disks/path_watch_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

Over NVMe, a disk's target went offline, was restored from a copy, and came back. No daemon counted a reconnection, so a second host was granted a lease that the disk had forgotten.

## Cause

A connection ended only at an I/O error. Multipath and a `hard` NFS mount give none: they queue until the array is back.

## Fix

The daemon looks at a device's paths after every request, and four times a second. A connection lasts only while some path has stood from each answer to the next.
A new iSCSI port or NVMe controller number counts as a break, and so does a time in which the daemon did not look. On NFS it compares the mount's counts of connections.
The first request after an outage fails, and the disk is opened again as a new connection.

The review's story now has one writer. On real iSCSI and NFS, ended sessions, a failing LUN and a reset connection were each a reconnection, and one broken path was not.
The unit tests fail under the mutations `a-hidden-outage-is-a-reconnection` and `an-offline-lun-is-an-outage`. Fibre Channel was not tried.

A LUN that is restored while its sessions stand, and that fails no request, is still not seen: that is [G6b](G6b.md).

## Cost

Each request reads a few files of sysfs, or `mountstats`. After an outage that multipath used to hide, the host must verify the disk before it votes there again.
NFS over UDP is refused, since it shows no connections. Another program's refused query can look like an outage: see [T33](T33.md).
