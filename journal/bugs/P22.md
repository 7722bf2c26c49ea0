# P22. Status from the disks calls a working cluster unavailable on arrays that take over 1.5 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_machine_that_has_not_joined_reads_the_slowest_disk_that_hosts_use` in `tests/test_status.py`
- **Found by:** a check of the promises

## How it showed

With every array at 1.9 s, leases were granted and the daemons said `healthy`. From the disks the cluster was `unavailable`. Release 0.3.0 does the same.

## Cause

`DiskCopy` allows each request 3 s. The first also waits for the connection to be finished, which takes a read of its own.

## Fix

A disk that is open only for reading uses its connection at once. The probe is there to show that the server has not restarted and lost writes, and a reader has none.

Allowing the first request 5 s was tried first, and the test still failed.

## Cost

None.
