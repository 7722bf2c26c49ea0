# R101. A descendant that sheds every link outlasts its lease

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_descendant_with_no_socket_mark_or_cgroup_keeps_the_lease` in `tests/test_uncovered_writers.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** A descendant that closes the socket, resets its limit on file locks and also leaves its cgroup does not keep a dead holder's lease, unless that names an image which it has open. Use `tenure run`, whose keeper waits for it.

## How it showed

A child closed the socket, reset its limit and left the cgroup. Its holder was killed, and the lease moved while the child ran.

## Cause

Those three are all that the daemon follows.

## Fix

A lease that names its image now waits for such a descendant while it has that open, by [R100](R100.md)'s rule: `test_so_does_a_descendant_that_has_shed_every_link` in `tests/test_image_writers.py`.

That cannot serve a lease that is only a name. A fourth inherited mark could be shed like the others. Left to try is the record of forks that [G6j](G6j.md) describes, which has not been built.

## Cost

None.
