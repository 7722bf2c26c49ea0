# W1. A dead daemon's NFS writes stay in the kernel, and its successor disarms

- **Status:** fixed
- **Rank:** 1
- **Test:** `nfs_write_outlives_its_daemon`, `crash_while_nfs_has_a_write` in `tools/san/crashes.py`; `DirectDiskTest.ADaemonSendsAFileNoWriteWithoutItsToken` in `src/platform/disks/direct_disk_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A host with its disks on a `hard` NFS mount was cut off, and its daemon was killed as it left. The next daemon disarmed at once. Another host took the ID,
the dead daemon's record landed on top of its own 85 s later, and both hosts were granted one lease.

## Cause

The end of a process was taken for the end of its direct writes. That holds for block devices, but the wait for an NFS write can be killed, and the request goes on.

## Fix

A write to a file now goes through a deputy and AIO, as one to a device did. It carries the write token, which lasts until the kernel has ended the write, even if the
deputy is killed. While a successor sees that token, it neither disarms nor begins that disk's drain check. On NFS a write fails if no AIO context can be had.

In the review's story on three guests, the host is now reset before its ID moves. The unit test fails under the mutation `a-files-write-carries-the-token`.
A daemon of 0.2.0 gives its NFS writes no token, so the gap closes once the host runs the new daemon.

## Cost

A host whose daemon dies with a write stuck on NFS, and which cannot renew, is reset, where it used to leave. Each thread that uses a file has a deputy process.
