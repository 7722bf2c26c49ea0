# K1. A child that outlives Python's `with` block writes beside the next holder

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_process_that_outlives_its_block_keeps_the_lease`, `test_so_does_one_whose_lease_is_released_while_an_exception_unwinds`, `test_so_does_one_whose_thread_has_ended`, `test_a_restarted_daemon_goes_on_waiting`, `test_a_worker_that_is_older_than_the_connection_keeps_a_dead_holders_lease`, `test_a_scope_in_cpp_ends_likewise` in `tests/test_scopes.py`
- **Found by:** the review of release 0.3.0

## How it showed

`subprocess.run(..., timeout=1)` killed a wrapper script and raised. The block released the lease, and about 80 of the orphan's writes followed the next holder's. A crash of the same program kept the lease.

## Cause

The daemon followed a holder's descendants only after the holder had ended. It took every release for the caller's word that they had stopped, though the end of a block says no such thing.

## Fix

The end of a scope, and a release after a failure, wait for [what was started under the lease](../../docs/reference/holders.md#the-end-of-a-scope). The daemon does the waiting, so that an exception is not held up for as long as a guest runs.

Nothing tells which of a program's leases a process serves. These were weighed:

| Rule | Why not |
| --- | --- |
| Every release waits for every younger process | A controller that holds a lease for each of its guests could release none while a later guest ran. |
| A process belongs to the newest lease that was held when it began | Two threads that each acquire and then start a guest get it wrong both ways. |
| Kill what is left | It may be another lease's guest. |

So a scope lays claim to all that its thread started and to every orphan, and a plain release stays the caller's word.

A pool of workers that was forked before the connection had neither the mark nor the cgroup, so even a crash freed the lease under it. Older children that run the holder's own program now join its cgroup.
Others do not: they may be the jobs of a shell that became the holder by `exec`.

## Cost

A helper that is started inside a block, such as the resource tracker of `multiprocessing`, keeps the lease until it ends. So does a guest that the same thread starts meanwhile for another lease. Status names the process.
A block that ran a child costs one walk of `/proc`.
