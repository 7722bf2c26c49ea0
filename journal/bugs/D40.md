# D40. A service's second mount of FAT can pass for the first

- **Status:** open
- **Rank:** 2
- **Test:** `test_even_in_a_container`, `test_even_while_no_daemon_runs` in `tests/alone/test_others_mounts.py`
- **Found by:** a developer, while fixing D38
- **Known issue:** A file system other than ext4, XFS, F2FS, EROFS or Btrfs that was already mounted at the grant keeps no lease if a service unmounts it and mounts it again in the same way while the daemon restarts. Name the lease for the device.

## How it showed

A container had such a file system mounted, and a program took `vm`. The container was replaced by another that mounted it again, and
the lease moved. So it did when the host's own mount was replaced while no daemon ran.

## Cause

Nothing that the daemon reads differs from a file system that has stayed mounted since before the grant, and so is the host's own.

## Attempts

D38 covers a holder's own mount, a named device, and an unmount that the daemon sees. Taking all such file systems for new after
a restart would let `/boot/efi` keep every lease on the host. Left to try is the unique ID that Linux 6.8 gives each mount. Older
kernels reuse their IDs at once.

## Cost

None.
