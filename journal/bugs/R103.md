# R103. A program that lets go with a request uncollected gets no drain

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `test_a_block_that_ends_with_a_write_unanswered_keeps_the_lease` in `tests/test_uncovered_writers.py`; `test_and_a_program_that_has`, `test_even_if_its_lease_is_unmapped_or_it_offers_that` in `tests/test_uncovered_writers.py`; `test_a_clean_end_drains_if_nothing_counts_the_images_failed_writes` in `tests/alone/test_read_only_flags.py`; `test_so_it_does_for_a_debugger_that_never_sleeps` in `tests/alone/test_borrowed_memory.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** A write that a program has not collected can land after the next grant, if it calls `release` or `offer`, or leaves a Python block with no exception. That is not so if its image is a logical volume or a multipath map. Nor is it if the program has connected to one of storage's usual TCP ports or to that of one of its host's servers. Name the image, collect every completion first, or release as aborted.

## How it showed

A Python block sent a write to a stalled array, and ended with no exception. Another host was granted the lease during the stall.

A dead holder's AIO was also missed if a debugger had its memory through `process_vm_readv`, and never slept during the daemon's search.

## Cause

Linux shows no running task's requests, so a release is taken at its word.

## Fix

[K204](K204.md) closed it for `tenure::Guard`. The same was built for Python's blocks, and the test passed. But it failed as [R102](R102.md)'s attempt did: while one array was down, no block could free
an unmapped lease. So it was dropped.

A daemon was built that drains at every release of a lease that names its image disks. The test still failed, as its lease names none. And each such release took 2.02 s in the place of 1 ms, even of a program that had written nothing,
so a hot lease could change hands only once in 2 s. It was dropped.

That drain is kept for a program that has connected to a storage port: `test_and_such_a_programs_lease_that_names_its_disk`. So do its offers, and its unmapped leases.

A lease that names a block device waits for [its openers](../open-count.md), and so for an uncollected request. It drains if a path's count of errors has moved since the grant, or if nothing counts them.
Any other lease drains after a failed request as in R102.

The search for borrowers of an ended process's memory now reads the stack of every task that runs, and not only of those with a file in `/proc`. It waits while one is inside such a copy.
One call copies at most 2 GiB, so a task that has spent 10 s more in the kernel is in a later call, which can have borrowed nothing.

## Two runs that no host can tell apart

They are [R102](R102.md)'s, with a release in the place of the exit.

A program that runs on has a second pair, which needs no fault. It releases a bare name and keeps a ring open. In the first run the ring has a write that it has yet to start, and in the second it has none, and serves a network socket for good.
Linux shows no request of a running task's ring, so a wait for the first never ends in the second.

## Checked

A language model that wrote neither the code nor the argument checked it. Both pairs hold. It kept the bug open for R102's failed write and for the debugger, which are now fixed.
A third reader kept it open for the same case as R102: a connection to a lock disk's own server on an unusual TCP port. That now drains.
A fourth kept it open for such a program's offers and unmapped leases, which had been left out only for their price. They now drain too.
The same reader then read that change. Every case that is left is in one of the two pairs.

## Cost

Such a release or offer takes 2 s, and waits while the lease's own array is away. A program keeps its connections from one grant to the next, so none of its unmapped leases moves while any array is away.
