# D43. Before Linux 6.8, a service's second mount of FAT can pass for the first

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_even_while_no_daemon_runs[old kernel]`, `test_a_second_mount_shows_whatever_becomes_of_bookmarks`, `test_bookmarks_do_not_pile_up` in `tests/alone/test_others_mounts.py`
- **Found by:** the work on D40

## How it showed

The daemon was denied `listmount`. The host's mount was replaced while no daemon ran, and the lease moved. So it did with real FAT on Debian 12's
Linux 6.1, in QEMU.

## Cause

Those kernels reuse a mount's ID at once, so the table reads the same.

## Fix

A new mount comes last in the table. So the daemon makes an empty mount with a random name after each file system that nothing else dates.
That bookmark outlasts the daemon, and the name of the first one after a file system stands in for the ID of [D40](D40.md). A second mount comes
after the bookmark, and gets another. In that QEMU guest, FAT then kept the lease if it was mounted afresh, and not if it had stayed.

A bookmark that is lost, or cannot be made, only makes a file system pass for new. Copies, in a bind mount or another namespace, are ignored.

A ledger on the root cgroup was not built. It would miss a read-only mount that is then made writable, or else take each of udev's probes for a mount.

## Cost

A host with such a file system, as `/boot/efi` is, has a mount under `/run/tenure-bookmarks` until it reboots. Each look reads the table once more,
which was not timed. The packaged unit may mount. Under one that may not, or if the bookmark is unmounted, such a file system
keeps leases as a new one does, unless its drive is local.
