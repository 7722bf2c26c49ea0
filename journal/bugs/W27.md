# W27. A drain check counts no queue of NBD, SMB or a container's NFS mount

- **Status:** fixed
- **Rank:** 2
- **Test:** `HostQueuesTest.AnNbdDeviceCountsWhileItIsConnectedAndWritable`, `HostQueuesTest.SmbCountsAsItsCreditsOnceAMountIsWritable`, `HostQueuesTest.AMountCountsInAnyNamespaceAndOnlyOnce`, `HostQueuesTest.AMountCountsThoughAnotherCoversIt`, `HostQueuesTest.ADiskOnNbdTellsOfThemToo` in `src/platform/disks/host_queues_test.cc`; `queues_beside_disks_on_nbd` in `tools/san/queues.py`
- **Found by:** the fix of W20

## How it showed

On made-up files, each of these counted as nothing, so a check could pass under a dead host's backlog as in [W20](W20.md): a device of the kernel's NBD client, an SMB connection, an NFS mount in another
mount namespace or under a read-only one, and any connection of a host whose lock disks are all on NBD.

## Cause

The daemon read only the adapters and its own table of mounts, one for each mount point. With all its disks on NBD it did not look.

## Fix

It counts an NBD device's tags and an SMB connection's credits. When `/sys/class/bdi` has a file system that its own table lacks, it reads every other namespace's table, and counts each file system once.
A disk on NBD reports the count as any other does. Only a lab's host, with a stand-in watchdog and all its disks on NBD, does not look.

## Cost

None on a host that has none of these. Otherwise checks are longer, as in [W23](W23.md). The dearest is a writable SMB mount, even one that has no image: Samba gave a connection 389 credits at first and 8,190
after 300 small writes, which makes 311 rounds. In `direct_write_to_smb`, with a fresh mount on a busy machine, the lease moved 13.5 s after the write, of which the check took 12 s.
An earlier run took 4.6 s, and the limit is 5 s, so that lateness now belongs to W23. While a mount is hidden, the daemon looks at every process twice a second.

## The SAN suite

Of its 50 stories, 18 ran with this fix and 3 just before it, on a busy machine. None showed two writers or a needless reset. Besides `direct_write_to_nfs` and `_smb`, one is still late:
`direct_write_to_nfs_4_0` moved its lease 9.4 s after the write beside three other stories, and 5.4 s alone. `aio_with_a_reader` took 10.3 s and just under 5 s.
In the slower runs most of that was the drain check, whose number of rounds this fix does not change for either. That is [W26](W26.md), on disks that emulation makes slow.
One guest's kernel locked up as it booted, before the package was installed. The cause is not known.
