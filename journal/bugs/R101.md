# R101. A descendant that sheds every link outlasts its lease

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_descendant_with_no_socket_mark_or_cgroup_keeps_the_lease` in `tests/test_uncovered_writers.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** A descendant that closes the socket, resets its limit on file locks and also leaves its cgroup does not keep a dead holder's lease. Use `tenure run`, whose keeper waits for it.

## How it showed

A child closed the socket, reset its limit and left the cgroup. Its holder was killed, and the lease moved while the child ran.

## Cause

Those three are all that the daemon follows.

## Fix

Left to try is the record of forks that [G6j](G6j.md) describes.

## Cost

None.
