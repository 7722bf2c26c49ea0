# R161. While an array is down, a command that used an unrelated storage server keeps its lease

- **Status:** open
- **Rank:** 4
- **Test:** `test_or_an_unrelated_file_server` in `tests/test_uncovered_writers.py`
- **Found by:** the work on [T980](T980.md)
- **Known issue:** While one of its lease's image disks is down, `tenure run` does not end after a command that has connected to any server's port for iSCSI, NVMe, NBD, NFS, SMB or Ceph's monitors. Name the lease's image or its disk, or give `--image-disk none`.

## How it showed

It is the rest of T980. A command connected to a local port 445, and succeeded. With one array of three stalled, its lease stayed held.

## Cause

[R102](R102.md)'s drain goes only by the port. This is that fix's cost.

## Fix

None was built. The address would not do: an array has many, and the daemon knows only that of its own disk. The drain stays, since a late write is worse.

## Cost

None.
