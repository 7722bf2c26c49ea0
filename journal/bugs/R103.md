# R103. A program that lets go with a request uncollected gets no drain

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_block_that_ends_with_a_write_unanswered_keeps_the_lease` in `tests/test_uncovered_writers.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** A write that a program has not collected can land after the next grant, if it calls `release` or leaves a Python block with no exception. So can a killed holder's AIO under a debugger or a profiler. Collect every completion first, or release as aborted.

## How it showed

A Python block sent a write to a stalled array, and ended with no exception. Another host was granted the lease during the stall.

By reading, a dead holder's AIO is also missed if a debugger has its memory through `process_vm_readv`, and stays on a CPU throughout the daemon's search. That has not been staged.

## Cause

Linux shows no running task's requests, so a release is taken at its word.

## Fix

[K204](K204.md) closed it for `tenure::Guard`. The same was built for Python's blocks, and the test passed. But it failed as [R102](R102.md)'s attempt did: while one array was down, no block could free
an unmapped lease. So it was dropped.

R102's narrower rule does not carry over. A program keeps its connections from one grant to the next, so every release of every such program would drain, and stop while an array is away.
A lease that names its image disk would stop only for that array, and otherwise pay 2 s. That is left to try, and nothing shows this bug to be forced.

## Cost

None.
