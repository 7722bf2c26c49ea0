# R103. A program that lets go with a request uncollected gets no drain

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_block_that_ends_with_a_write_unanswered_keeps_the_lease` in `tests/test_uncovered_writers.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** A write that a program has not collected can land after the next grant, if it calls `release` or leaves a Python block with no exception, unless it has connected to one of storage's usual TCP ports and the lease's image disks are known. So can one before an offer, and a killed holder's AIO under a debugger or a profiler. Collect every completion first, or release as aborted.

## How it showed

A Python block sent a write to a stalled array, and ended with no exception. Another host was granted the lease during the stall.

By reading, a dead holder's AIO is also missed if a debugger has its memory through `process_vm_readv`, and stays on a CPU throughout the daemon's search. That has not been staged.

## Cause

Linux shows no running task's requests, so a release is taken at its word.

## Fix

[K204](K204.md) closed it for `tenure::Guard`. The same was built for Python's blocks, and the test passed. But it failed as [R102](R102.md)'s attempt did: while one array was down, no block could free
an unmapped lease. So it was dropped.

A daemon was built that drains at every release of a lease that names its image disks. The test still failed, as its lease names none. And each such release took 2.02 s in the place of 1 ms, even of a program that had written nothing,
so a hot lease could change hands only once in 2 s. It was dropped.

That drain is kept for a program that has connected to a storage port: `test_and_such_a_programs_lease_that_names_its_disk`. Its unmapped leases get none. A program keeps its connections from one grant to the next, so all their releases would stop while any array is away.

## Cost

Such a release takes 2 s, and waits while the lease's own array is away.
