# D14. Any local user can keep every ended holder's lease

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_strangers_half_closed_socket_holds_up_no_lease` in `tests/test_strangers.py`; `test_a_stranger_that_is_busy_in_the_kernel_holds_up_no_lease` in `tests/alone/test_busy_stranger.py`
- **Found by:** the review of release 0.2.0
- **Known issue:** A local user can delay the leases of ended holders, with a busy process that keeps a dead process's file in `/proc` open, or with closed sockets to storage ports. `tenure status` names the process or the port: end that user's processes.

## How it showed

A stranger half closed a full socket to a port of Ceph's, and the lease stayed held. That test was seen to fail without the fix.
Another kept a file of its dead child open in `/proc`, and looped in a long system call.

## Cause

The daemon took both for what an ended holder may have left.

## Attempts

The first is fixed: a closed socket counts only if no process has it, or it is root's. A stranger's socket that is really closed
still counts until TCP gives up, since Linux does not say whose it was.

The second is left. A running task shows no stack, and any user can borrow a root holder's memory by reading its `status`, so the
task's user proves nothing. A limit on the wait would free leases while a large guest's memory, with its rings, is still being
torn down.

## Cost

None.
