# D34. A mount that nothing shows to be a holder's

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_mount_from_another_cgroup_keeps_a_lease_that_names_no_device` in `tests/alone/test_left_mounts.py`
- **Found by:** a developer, while fixing D6
- **Known issue:** A file system that a service such as `systemd-mount` mounts for a program, or that was read-only before the grant and is remounted writable, keeps no lease unless the lease is named for its device. Nor does one that Linux lists nowhere: a kind other than ext4, XFS, F2FS or Btrfs that only a container mounted. Unmount before releasing.

## How it showed

A program took the lease `vm`, a process outside its cgroup mounted a device, and the program released. The lease moved.

## Cause

The lease names no device, and no process of the holder's opened one. A remount opens none either, whoever makes it (T70).

## Attempts

The daemon sees the same calls when an administrator, a container manager or an automounter mounts something of its own during the
lease. To keep the lease here, it must keep every older lease on the host for each such mount, with no end. Then no lease would move
from a host that mounts anything. A name removes the doubt, and is heeded (D32). The keeper of `tenure run` takes the other side for
a writable file system, since its user can kill it.

For a kind that nothing lists, the only sign is that the device is claimed. A program that has a device open with `O_EXCL` gives the
same sign, and its release would then wait for itself. So the daemon asks only about those that it has seen mounted since it started.

A second reader has named three fixes that are left to try:

- Keep every older lease for a new mount only if its device shares a session, a port or a controller with one of the lease's image disks.
- Ask whether a device in the ledger is claimed if its holder is dead, or has no descriptor on it.
- Read the tables of mounts of the holder's containers.

## Cost

None.
