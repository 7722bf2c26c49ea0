# D32. A program's mount that nothing ties to its lease

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_mount_keeps_its_lease_though_the_program_still_has_an_older_one` in `tests/alone/test_left_mounts.py`
- **Found by:** a developer, while fixing D6
- **Known issue:** A file system that a library's caller leaves mounted does not keep its lease if the program still has an older lease, or if it was mounted from another cgroup or read-only at first. Unmount before releasing, or mount under `tenure run`.

## How it showed

A program took two leases, mounted a device, and released the newer lease. That lease moved.

By reading, the same goes for a program's mount that the ledger lacks: one that is made from another cgroup, or read-only and then
remounted. It also goes for a kind other than ext4, XFS, F2FS and Btrfs that has left the table of mounts before the release. And it
goes for a device that others have had mounted at every one of the program's grants, and that it then unmounts and mounts again (T35).

## Cause

The ledger (D6) shows that the process mounted the device, and not under which lease.

## Attempts

A release waits for the mounts that are older than every lease which the process still uses, so the last release waits for all.
Waiting for all at each release would stop a program that has a lease and a mount for each of several volumes from ever releasing one.

## Cost

None.
