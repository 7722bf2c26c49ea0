# D14. Any local user can keep every ended holder's lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_strangers_half_closed_socket_holds_up_no_lease` in `tests/test_strangers.py`; `test_a_stranger_that_is_busy_in_the_kernel_holds_up_no_lease` in `tests/alone/test_busy_stranger.py`
- **Found by:** the review of release 0.2.0

## How it showed

A stranger half closed a full socket to a port of Ceph's, and the lease stayed held. Another kept a file of its dead child open in
`/proc`, and looped in a long system call. Both tests were seen to fail without the fix, and both reproducers now pass.

## Cause

The daemon took both for what an ended holder may have left.

## Fix

A closed socket counts only if no process has it, or it is root's.

A task shows its stack while it is off its CPU. So the daemon takes that CPU for a moment, and lets the task go if it is in no read.
Its user would prove nothing, since any user can borrow a root holder's memory by reading its `status`. What is left is D33.

## Cost

None worth measuring.
