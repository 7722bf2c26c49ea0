# D43. Before Linux 6.8, a service's second mount of FAT can pass for the first

- **Status:** open
- **Rank:** 2
- **Test:** `test_even_while_no_daemon_runs[old kernel]` in `tests/alone/test_others_mounts.py`
- **Found by:** a developer, while fixing D40
- **Known issue:** Before Linux 6.8, and so on Debian 12's own kernel, a file system other than ext4, XFS, F2FS, EROFS or Btrfs that was already mounted at the grant keeps no lease if a service unmounts it and mounts it again before the daemon can look, as while it restarts. Name the lease for the device, or use a later kernel.

## How it showed

The daemon was denied `listmount`. The host's mount was replaced while no daemon ran, and the lease moved.

## Cause

Those kernels reuse a mount's ID at once, so the table reads the same.

## Attempts

[D40](D40.md) covers containers on every kernel, and the rest from 6.8 on. These were considered, and not built:

- Counting all such file systems as new after a restart. `/boot/efi` on a RAID adapter, or the GFS2 that has the images, would then keep
  leases for good after each upgrade.
- An inotify watch, which hears of a file system's end. It ends with the daemon, which is when it is needed.
- Keeping a file there open. Nobody could unmount it.
- A ledger on the root cgroup, which would note the service's open. It is left to try. It would outlast the package, and cannot tell a
  read-only mount from udev's probe.
- The order of the table, in which a new mount comes last. That shows a second mount only if a later one has stayed, so the daemon would
  have to keep a mount of its own as a marker. It is left to try too.

## Cost

None.
