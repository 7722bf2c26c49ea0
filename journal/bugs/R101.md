# R101. A descendant that sheds every link outlasts its lease

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_descendant_with_no_socket_mark_or_cgroup_keeps_the_lease` in `tests/test_fork_record.py`
- **Found by:** a reader of the manual, who wrote none of the code

## How it showed

A child closed the socket, reset its limit and left the cgroup. Its holder was killed, and the lease moved while the child ran.

## Cause

Those three were all that the daemon followed.

## Fix

The kernel keeps a [record of forks](../record-of-forks.md), which no process can leave. [R140](R140.md) is the rest: a daemon that can keep none.

## Cost

That record's.
