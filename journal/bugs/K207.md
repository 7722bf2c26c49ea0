# K207. A `forkserver` child writes on after its thread's `with` block has freed the lease

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_process_from_another_threads_fork_server_keeps_the_lease` in `tests/test_scopes.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

Two threads each started a `multiprocessing.Process` in a block of their own. The second block ended, its lease was free at once, and its process wrote beside the next holder.

## Cause

All that descended from another scope's thread was left out. The one fork server was the first thread's child.

## Fix

Only that thread's own children are left out, since any of them may fork for anybody. Leaving out none was weighed: a pool of threads that each run a guest could then free no lease while a later guest ran.

## Cost

A scope also waits for a process that another scope's child starts meanwhile, as a wrapper script does that does not `exec`. Status names it. A call of `release` in the block waits for none.
