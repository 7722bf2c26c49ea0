# T102. Unmounting an old read-only file system keeps leases

- **Status:** no fix possible
- **Rank:** 3
- **Test:** `test_nor_after_a_lazy_unmount`, `test_an_older_read_only_one_that_lives_on_in_a_container_keeps_none`, `test_quotactl_shows_the_state_of_one_that_nothing_else_does` in `tests/alone/test_mount_evidence.py`
- **Found by:** tests of D34's fix
- **Known issue:** After `umount -l` of a filesystem other than ext4, EROFS, or XFS or F2FS on a kernel with their quotas, the host's leases that name no device wait until its last user has closed it. Before Linux 6.12, so they do while a kind that Linux does not date, such as FAT, is mounted only in a container. End that user. A lease that names a block device with `--image` waits only for that device's mounts.

## How it showed

A read-only ext4 was unmounted while a container had a copy. A release of an unrelated lease waited for it.

## Cause

One that had left the table was taken for writable, and so for remounted.

## Attempts

T101's fix ends that for ext4 and EROFS, and for XFS, F2FS and Btrfs while any process's table has them. Of one that is in no table,
the daemon asks `quotactl`, whose `Q_XQUOTASYNC` fails for one that is read-only, even with quotas off. Only kinds that are built with
quotas answer. The test has ext4 answer, since its kernel's XFS has none.

Nothing shows the state of the rest. Taking it for unchanged misses a remount, which gives two writers ([D41](D41.md)). So it keeps newer
leases too, and so does one that was writable.

A lease that [names its image](../one-lease-for-an-image.md), if that is a block device, waits only for the mounts on it: `test_nor_does_another_devices_mount` in `tests/alone/test_named_images.py`.

## Two runs that no host can tell apart

A file system of such a kind is mounted read-only before a bare name's grant, and lazily unmounted while a service has a file there. The holder sends the service one message, and ends.

In the first run the service makes the file system writable through its descriptor, and writes for the holder, so the lease must stay. In the second it does nothing, and the lease should move.
The file system is in no table, sysfs has no folder for it, and `quotactl` gives the same error in both. The write is still in the cache, so the device's counts are the same too. Only the kernel's own structures differ, and [Tenure's BPF programs may not read those](../record-of-forks.md).
An undated kind in a container is the same pair, with a new mount in the place of the remount.

A logical volume's or a multipath map's lease looks at no mounts: it waits for [its own count](../open-count.md).

## Checked

A language model that wrote neither the code nor the argument checked it. The runs differ only in the kernel's own structures, and the answer that was chosen costs a wait.

## Cost

While a file system's state is unseen, each look at the mounts starts up to two more processes.
