# R140. With no record of forks, a descendant that sheds every link outlasts its lease

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_holder_that_cannot_be_tagged_is_refused` in `tests/test_fork_record.py`; `test_one_that_resumes_so_after_a_crash_grants_nothing_and_frees_no_dead_holders_lease` in `tests/test_set_up.py`
- **Found by:** the work on [R101](R101.md)

## How it showed

It is the rest of R101 and [R123](R123.md). Under a daemon with no `CAP_SYS_ADMIN` or `CAP_BPF`, R101's steps still move the lease.

## Cause

Only those may load the program of the [record](../record-of-forks.md).

## Fix

Each set-up is refused, with its remedy.

| Set-up | What happens |
| --- | --- |
| A daemon with a real watchdog and no record | It does not join, and a reload into one is refused. |
| One that resumes so after a crash, where a refusal would reset the host | It grants nothing to a command or a program, and keeps dead holders' leases until it is reloaded with the record. |
| A holder that cannot be tagged, such as a 16th nested one | Its acquire is refused. |

A daemon on a stand-in watchdog may still lack the record, and warns. That is for tests by any user, and keeps no promise, as nothing resets its host.

## Cost

A host on such a kernel cannot be upgraded until it has booted another.
