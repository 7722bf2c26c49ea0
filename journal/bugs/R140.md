# R140. With no record of forks, a descendant that sheds every link outlasts its lease

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_daemon_without_bpf_follows_such_a_descendant_too` in `tests/test_fork_record.py`
- **Found by:** the work on [R101](R101.md)
- **Known issue:** A daemon that has a stand-in watchdog, or took over from a 0.4.0 that had crashed or been stopped, may warn that forks are not recorded. So does any for a 16th nested holder. Then a descendant with neither its holder's socket, mark nor cgroup does not keep the lease. Run the daemon as root, on Linux 6.1 or later with BTF.

## How it showed

It is the rest of R101 and [R123](R123.md). Under a daemon with no `CAP_SYS_ADMIN` or `CAP_BPF`, R101's steps still move the lease.

## Cause

Only those may load the program of the [record](../record-of-forks.md).

## Fix

With a real watchdog, such a daemon refuses to join, and a reload into one is refused, which leaves the old daemon running. A kernel that cannot tag a holder counts too. The tests are in `tests/test_set_up.py`.

It still runs on a stand-in watchdog, which is for users who are not root, and after a crash of 0.4.0, where a refusal would reset the host. Linux shows forks to no unprivileged process but a tracer or a subreaper, and `tenure run` already has the second.

No refusal of a 16th holder was built. Nested marks run out after six, and then share a tag, so it takes a reset of the limit in between, or clients with no mark. Each connection of those has a tag, so one busy program would have its children refused.

## Cost

A host on such a kernel cannot be upgraded until it has booted another.
