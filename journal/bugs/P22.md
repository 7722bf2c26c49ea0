# P22. Status from the disks calls a working cluster unavailable on arrays that take over 1.5 s

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_machine_that_has_not_joined_reads_the_slowest_disk_that_hosts_use` in `tests/test_status.py`
- **Found by:** a check of the promises
- **Known issue:** Over NBD, `tenure status --from-disks` and `tenure dump` give up on a disk that takes over 1.5 s a request, with "no answer for 3 s", though hosts still use it. Ask a host that has joined.

## How it showed

With every array at 1.9 s, leases were granted and the daemons said `healthy`. From the disks the cluster was `unavailable`. Release 0.3.0 does the same.

## Cause

`DiskCopy` allows each request 3 s. The first also waits for the connection to be finished, which takes a read of its own.

## Options

Allowing the first request 5 s was tried, and the test still failed. By reading, a slow server is sent further probes meanwhile, which the request queues behind. Left to try: fewer probes for a reader, or a patience that starts anew at each answer.
